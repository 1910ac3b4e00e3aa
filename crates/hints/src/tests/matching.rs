//! Each test gives a parent's children in two builds, and says which of the first the second find.

use kiln_types::{LastRun, NodeId, ProfileId, Span, Spec};

use super::{object, spec};
use crate::{ChildrenProfile, Matcher, RootProfile};

/// A run that is known by its node.
fn run(at: usize) -> LastRun {
    LastRun {
        node: NodeId(at.to_le_bytes()),
        computed: Default::default(),
        span: Default::default(),
        after: Default::default(),
        children: None,
    }
}

fn place(run: LastRun) -> usize {
    usize::from_le_bytes(run.node.0)
}

fn profile(specs: &[Spec]) -> ChildrenProfile {
    ChildrenProfile::of(&Vec::from_iter(
        specs.iter().enumerate().map(|(at, it)| (it, Some(run(at)))),
    ))
}

fn counterparts(earlier: &[Spec], later: &[Spec]) -> Vec<Option<usize>> {
    let (mut matcher, mut previous) = (Matcher::new(profile(earlier)), None);
    let mut find = |spec: &Spec| {
        let previous = previous.replace(spec.args.value.clone());
        matcher.find(spec, previous.as_deref())?.last_run.map(place)
    };
    later.iter().map(&mut find).collect()
}

/// Every folder and every file's name recurs, so only a whole path tells a compile apart.
fn compile(at: usize, flags: &str, tree: u8) -> Spec {
    let (engine, folder, file) = (at / 100, at / 10 % 10, at % 10);
    let path = format!("engines/engine-{engine}/subsystem-{folder}/source-{file}");
    spec(
        "clang",
        &format!("clang++ {flags} -I/src/include -c /src/{path}.cpp -o /obj/{path}.o"),
        &[tree],
    )
}

#[test]
fn compiles_of_one_tree_are_told_apart_after_a_new_flag_tree_and_module_in_any_order() {
    let earlier = Vec::from_iter((0..1_000).map(|at| compile(at, "-O0", 1)));
    let shuffled = (0..1_000).map(|at| at * 617 % 1_000).filter(|at| at % 7 != 3);
    let changed = |at| Spec { module: object(9), ..compile(at, "-O2 -DNDEBUG", 2) };
    let later = Vec::from_iter(shuffled.clone().map(changed));
    assert_eq!(counterparts(&earlier, &later), Vec::from_iter(shuffled.map(Some)));
}

#[test]
fn a_salt_that_differs_for_every_sibling_hides_hardly_any() {
    let salted = |at: usize, salt: usize| compile(at, &format!("--seed={}", at * salt), 1);
    let earlier = Vec::from_iter((0..300).map(|at| salted(at, 7_654_321)));
    let later = Vec::from_iter((5..300).map(|at| salted(at, 1_234_567)));
    let found = counterparts(&earlier, &later).into_iter().zip(5..);
    assert!(found.filter(|&(found, at)| found != Some(at)).count() < 3);
}

#[test]
fn an_edited_file_is_found_by_its_place_though_others_were_added_or_removed() {
    let cook = |files: &[u8]| Vec::from_iter(files.iter().map(|&file| spec("cook", "", &[file])));
    let found = counterparts(&cook(&[1, 2, 3, 4, 5, 6]), &cook(&[2, 7, 3, 40, 5, 60]));
    assert_eq!([found[0], found[2], found[3], found[4], found[5]], [1, 2, 3, 4, 5].map(Some));
}

#[test]
fn steps_whose_every_input_has_changed_are_found_by_their_entrypoints() {
    let steps = |names: [&str; 3], input| names.map(|name| spec(name, "", &[input]));
    let (earlier, later) =
        (steps(["parse", "link", "sign"], 1), steps(["parse", "lint", "sign"], 2));
    assert_eq!(counterparts(&earlier, &later), [Some(0), None, Some(2)]);
}

#[test]
fn siblings_with_nothing_but_a_salt_are_found_in_order() {
    let build =
        |salt: u64| Vec::from_iter((1..50).map(|at| spec("test", &(at * salt).to_string(), &[1])));
    assert_eq!(counterparts(&build(1_000_003), &build(7)), Vec::from_iter((0..49).map(Some)));
}

#[test]
fn a_build_of_something_else_finds_one_counterpart_at_most() {
    let cook =
        |first: u8| Vec::from_iter((first..first + 100).map(|file| spec("cook", "", &[file])));
    assert_eq!(counterparts(&cook(1), &cook(101)).into_iter().flatten().count(), 1);
}

#[test]
fn a_root_takes_the_most_alike_of_its_users_jobs_or_else_the_latest() {
    let release = |platform: &str, tree| spec("release", &format!("platform={platform}"), &[tree]);
    let earlier = [release("console", 1), release("desktop", 1), release("desktop", 2)];
    let roots =
        Vec::from_iter(earlier.iter().enumerate().map(|(at, it)| RootProfile::new(it, run(at))));
    let find = |spec| RootProfile::most_alike(&roots, &spec).map(|root| place(root.run));
    let found = [release("desktop", 2), release("desktop", 3), release("", 3)].map(find);
    assert_eq!(found, [2, 1, 0].map(Some));
}

#[test]
fn the_widest_profile_fits_in_the_store() {
    let wide = |at: usize| spec("cook", &format!("{:064x}", at * 0x9e37_79b9), &[at as u8]);
    let specs = Vec::from_iter((0..crate::timing::MAX_CHILDREN).map(wide));
    let (computed, span, after) = [Span::MAX; 3].into();
    let run = LastRun {
        computed,
        span,
        after,
        children: Some(ProfileId { hash: [0; 8], child_count: u16::MAX }),
        ..run(0)
    };
    let profile = ChildrenProfile::of(&Vec::from_iter(specs.iter().map(|spec| (spec, Some(run)))));
    assert!(postcard::to_stdvec(&profile).unwrap().len() < 6 << 20);
}
