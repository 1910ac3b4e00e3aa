//! Transient nodes, and pools that have no nodes yet.

use super::*;

fn transient(number: u8) -> NodeInfo {
    NodeInfo { is_transient: true, labels: ["gpu".into()].into(), ..node(number) }
}

fn on_gpu() -> Spec {
    let mut spec = spec("bake");
    spec.options.labels.insert("gpu".into());
    spec
}

#[test]
fn the_loss_of_transient_nodes_never_makes_a_task_a_suspect() {
    let mut rig = Rig::new();
    for number in 10..40 {
        rig.apply(LedgerCommand::Join(transient(number)));
        rig.assign(JOB.root(), number);
        rig.apply(LedgerCommand::Lose { node: node(number).node, liveness: Liveness::Crashed });
    }
    let root = rig.ledger.task(JOB.root()).unwrap();
    assert!(root.outcome().is_none() && !root.is_suspect());
}

#[test]
fn a_transient_nodes_copy_does_not_count_and_nor_does_its_machine() {
    let mut rig = Rig::default();
    for info in [node(0), NodeInfo { machine: node(0).machine, ..node(1) }, transient(2)] {
        rig.apply(LedgerCommand::Join(info));
    }
    let accepts = |holders: [u8; 2]| {
        let holders = holders.map(|number| node(number).node).into();
        rig.ledger.roster().accepts_receipts(&[Receipt { holders }])
    };
    assert!(accepts([0, 1]) && !accepts([0, 2]));
}

#[test]
fn a_second_machine_must_have_a_copy_only_if_it_has_a_disk() {
    let accepts = |disk_bytes| {
        let mut rig = Rig::default();
        let beside = NodeInfo { machine: node(0).machine, ..node(1) };
        for info in [node(0), beside, NodeInfo { disk_bytes, ..node(2) }] {
            rig.apply(LedgerCommand::Join(info));
        }
        let holders = vec![node(0).node, node(1).node];
        rig.ledger.roster().accepts_receipts(&[Receipt { holders }])
    };
    assert!(accepts(0));
    assert!(!accepts(1));
}

#[test]
fn a_second_machine_or_rack_must_have_a_copy_until_an_operator_takes_it_out() {
    let in_rack = |rack: &str, number| NodeInfo { rack: Some(rack.into()), ..node(number) };
    let farms = [
        [node(0), NodeInfo { machine: node(0).machine, ..node(1) }, node(2)],
        [in_rack("a", 0), in_rack("a", 1), in_rack("b", 2)],
        [in_rack("a", 0), in_rack("a", 1), NodeInfo { disk_bytes: 0, ..in_rack("b", 2) }],
    ];
    let receipts = [Receipt { holders: vec![node(0).node, node(1).node] }];
    for farm in farms {
        let mut rig = Rig::default();
        farm.iter().for_each(|info| _ = rig.apply(LedgerCommand::Join(info.clone())));
        rig.apply(LedgerCommand::Lose { node: node(2).node, liveness: Liveness::Silent });
        assert!(!rig.ledger.roster().accepts_receipts(&receipts));
        rig.ledger.give_up(|id| id == node(2).node.id);
        assert!(rig.ledger.roster().accepts_receipts(&receipts));
        rig.apply(LedgerCommand::Join(farm[2].clone()));
        assert!(!rig.ledger.roster().accepts_receipts(&receipts));
    }
}

#[test]
fn the_last_transient_node_of_its_kind_is_forgotten_only_once_no_job_is_live() {
    let mut rig = Rig::new();
    let forget_all = |rig: &mut Rig| {
        (0..5).for_each(|it| drop(rig.apply(LedgerCommand::ForgetTransient(node(it).node))));
        rig.ledger.roster().members().count()
    };
    (3..5).for_each(|number| drop(rig.apply(LedgerCommand::Join(transient(number)))));
    assert_eq!(forget_all(&mut rig), 5, "they are up");
    for number in 2..5 {
        rig.apply(LedgerCommand::Lose { node: node(number).node, liveness: Liveness::Silent });
    }
    assert_eq!(forget_all(&mut rig), 4);
    let root = rig.assign(JOB.root(), 0);
    let child = rig.spawn_spec(root, on_gpu()).0;
    assert_eq!(rig.ledger.outcome(child), None);
    rig.apply(LedgerCommand::Cancel { task: JOB.root() });
    assert_eq!(forget_all(&mut rig), 3);
}

#[test]
fn a_task_waits_for_an_empty_pool_until_that_is_removed() {
    let mut rig = Rig::new();
    let shape = PoolShape { slots: 1, memory_bytes: 1 << 30, labels: ["gpu".into()].into() };
    let set = |shape, version| LedgerCommand::SetPool { name: "spot".into(), shape, version };
    rig.apply(set(Some(shape), 0));
    let root = rig.assign(JOB.root(), 0);
    let child = rig.spawn_spec(root, on_gpu()).0;
    rig.apply(set(None, 0));
    assert_eq!(rig.ledger.outcome(child), None, "a late command changes nothing");
    rig.apply(set(None, 1));
    assert!(matches!(rig.ledger.outcome(child), Some(Outcome::Failed(_))));
}

#[test]
#[should_panic = "the roster has grown"]
fn nothing_is_kept_of_transient_nodes_that_were_drained_and_forgotten() {
    let mut rig = Rig::new();
    rig.apply(LedgerCommand::Cancel { task: JOB.root() });
    let size_bytes = |rig: &Rig| postcard::to_stdvec(rig.ledger.roster()).unwrap().len();
    let before_bytes = size_bytes(&rig);
    for info in (10..20).map(transient) {
        let node = info.node;
        rig.apply(LedgerCommand::Join(info));
        rig.apply(LedgerCommand::Drain { node: node.id, draining: true, version: 0 });
        rig.apply(LedgerCommand::Lose { node, liveness: Liveness::Crashed });
        rig.apply(LedgerCommand::ForgetTransient(node));
        assert!(rig.ledger.roster().member(node.id).is_none());
    }
    assert_eq!(size_bytes(&rig), before_bytes, "the roster has grown");
}
