//! Directed tests of the scenario itself, for what once made it misjudge a run.

use std::collections::BTreeMap;

use kiln_consensus::ReplicaStatus;

use super::*;

fn voter_count(status: &ReplicaStatus) -> usize {
    status.members.iter().filter(|it| it.voter).count()
}

#[test]
fn the_faults_wait_for_a_shard_of_one_to_grow_though_those_left_behind_have_a_leader() {
    let farms = (0..).map(|seed| Farm::new(Rng::seed_from_u64(seed), Layers::Consensus).unwrap());
    let has_three = |it: &Farm| it.members().len() == 3 && it.in_service().len() == 3;
    let mut farm = farms.into_iter().find(has_three).unwrap();
    let (shard, members) = (farm.shard, farm.members());
    for &machine in &members[..2] {
        farm.adversary.lose(&mut farm.cluster, machine, Absence::CutOff);
    }
    farm.cluster.run_for(3 * PROMPTLY);
    let present = (&members[2..], None);
    assert_eq!(operator::force(&mut farm.cluster, shard, present, OnRisk::Accept), Ok(Some(1)));
    let leaders = |it: &Farm| {
        let leaders = it.cluster.leaders_of(shard).map(|it| (it.generation, voter_count(&it)));
        BTreeMap::from_iter(leaders)
    };
    farm.cluster.run_for(PROMPTLY);
    assert_eq!(leaders(&farm), [(0, 3), (1, 1)].into());

    farm.take_on_machine().unwrap();
    farm.until_grown().unwrap();
    assert!(leaders(&farm)[&1] > 1);
}
