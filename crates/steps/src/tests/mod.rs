//! Each test builds a plan many times, with its commands ending in different orders.

mod farm;

use farm::{Built, Disk, Farm, interpret};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{Action, Ending, Plan, Run, Step};

/// A step is its output, the steps that it comes after, and a script for [`interpret`], if any.
fn plan<T: AsRef<str>>(steps: impl IntoIterator<Item = (T, Vec<u32>, T)>) -> Plan {
    let steps = steps.into_iter().map(|(output, after, script)| {
        let (name, script) = (output.as_ref().to_owned(), script.as_ref());
        let action = Action { name: name.clone(), args: vec![script.into()], ..Action::default() };
        let action = Some(action).filter(|_| !script.is_empty());
        Step { after, outputs: vec![name], action }
    });
    Plan { cwd: "/b".into(), steps: steps.collect(), ..Plan::default() }
}

fn action(plan: &mut Plan, step: usize) -> &mut Action {
    plan.steps[step].action.as_mut().unwrap()
}

/// Files are written as `path=content`.
fn disk(files: &str) -> Disk {
    let files = files.split_whitespace().map(|file| file.split_once('=').unwrap());
    files.map(|(path, content)| (path.into(), Some(content.into()))).collect()
}

fn builds(plan: &Plan, before: &str) -> impl Iterator<Item = Built> {
    (0..30).map(|seed| Farm::default().build(plan, disk(before), seed).unwrap())
}

#[track_caller]
fn check(plan: &Plan, before: &str, after: &str, failures: u32) {
    for built in builds(plan, before) {
        assert_eq!((built.disk, built.failures), (disk(after), failures));
    }
}

#[test]
fn a_step_sees_all_that_its_ancestors_did() {
    let steps = [
        ("a", vec![], "=1 >a >side +edited -gone"),
        ("group", vec![0], ""),
        ("other", vec![], "=2 >other >stray"),
        ("d/out", vec![1], "<side <edited ?gone/x <d >d/out"),
    ];
    check(&plan(steps), "edited=0 gone/x=3", "a=1 side=1 edited=01 other=2 stray=2 d/out=101", 0);
}

#[test]
fn a_folder_that_is_made_anew_loses_what_earlier_steps_put_in_it() {
    let steps = [
        ("a", vec![], "=1 >a >d/old"),
        ("b", vec![0], "-d =2 >b >d/new"),
        ("c", vec![0, 1], "?d/old ?d/sent <d/new >c"),
    ];
    check(&plan(steps), "d/sent=0", "a=1 b=2 c=2 d/new=2", 0);
}

#[test]
fn a_step_gets_an_output_on_which_it_declared_no_dependency() {
    let cases = [("h", "<h >o"), ("h", "?h >o"), ("gen/h", "<gen/h >o"), ("gen/h", "?gen/h >o")];
    for (header, script) in cases {
        let steps = [("o", vec![], script), (header, vec![], &format!("=1 >{header}"))];
        for built in builds(&plan(steps), "") {
            assert_eq!(built.disk, disk(&format!("o=1 {header}=1")));
            assert_eq!(built.reports[1].also_after, [1]);
        }
    }
}

#[test]
fn a_step_ends_up_after_those_that_make_what_it_looks_at_and_has_its_effects_once() {
    for (reads, before) in [("<side", ""), ("?side", ""), ("<side", "side=0"), ("@si", "")] {
        let steps = [
            ("out", vec![], &*format!("=x +log {reads} >out")),
            ("last", vec![0], "=x +log <out >last"),
            ("first", vec![], ">first"),
            ("maker", vec![2], "=x +log >maker =1 >side"),
        ];
        let plan = Plan { max_failures: 1, ..plan(steps) };
        check(&plan, before, "first= maker=x side=x1 out=xx1 last=xxx1 log=xxx", 0);
    }
}

#[test]
fn a_step_that_lists_a_folder_in_passing_costs_only_one_more_run_of_itself() {
    let steps = [("a", vec![], "@none =1 >a"), ("b", vec![0], "<a >b"), ("c", vec![], ">c")];
    assert!(builds(&plan(steps), "").all(|it| it.runs.len() == 4 && it.runs[3].0 == 0));
}

#[test]
fn any_steps_that_find_each_other_s_files_only_by_patterns_end_in_the_right_order() {
    for seed in 0..1_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut steps = Vec::from_iter((0..7).map(|step| {
            let patterns =
                (0..step).filter(|_| random.random_bool(0.4)).map(|it| format!("#o{it} "));
            (format!("o{step}"), vec![], format!("{}>o{step}", String::from_iter(patterns)))
        }));
        let mut expected = Disk::new();
        steps.iter().for_each(|it| _ = interpret(&it.2, &mut expected));
        steps.shuffle(&mut random);
        let built = Farm::default().build(&plan(steps), Disk::new(), seed).unwrap();
        assert_eq!(built.disk, expected, "seed {seed}");
    }
}

#[test]
fn of_two_steps_that_only_list_a_folder_the_one_that_finds_the_others_file_goes_last() {
    let steps = [("a", "#s >a"), ("b", "#t >b >s2"), ("c", ">c >s1 >t1")];
    for order in [[0, 1, 2], [1, 0, 2]] {
        for built in builds(&plan(order.map(|at| (steps[at].0, vec![], steps[at].1))), "") {
            assert_eq!(built.disk["a"].as_deref(), Some("s1s2"), "it missed the name");
        }
    }
}

#[test]
fn a_step_s_past_outputs_order_their_readers_before_any_result_counts() {
    let steps = [("a", vec![], "<side >a"), ("b", vec![0], "<a >b"), ("c", vec![], ">c =1 >side")];
    let mut plan = plan(steps);
    action(&mut plan, 2).past_outputs.push("side".into());
    for built in builds(&plan, "side=0") {
        assert_eq!((built.disk, built.runs.len()), (disk("a=1 b=1 c= side=1"), 4));
    }
}

#[test]
fn any_build_with_edges_left_out_leaves_what_it_would_with_all_of_them() {
    for seed in 0..2_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let steps = Vec::from_iter((0..9).map(|step| {
            let mut script = format!(">o{step} {}", ["", "=x +log"].choose(&mut random).unwrap());
            for earlier in 0..step {
                let read = ["<o", "?o", "<s", "?s", "@s", "@o", "%s"].choose(&mut random).unwrap();
                script.extend(random.random_bool(0.25).then(|| format!(" {read}{earlier}")));
            }
            let after = Vec::from_iter((0..step).filter(|_| random.random_bool(0.1)));
            (format!("o{step}"), after, format!("{script} ={step} >o{step} >s{step}"))
        }));
        let before = disk(["", "s0=old s1=old s2=old s3=old"].choose(&mut random).unwrap());
        let mut expected = before.clone();
        steps.iter().for_each(|it| _ = interpret(&it.2, &mut expected));
        let mut plan = Plan { max_failures: 1, pools: vec![1], ..plan(steps) };
        (0..9).for_each(|it| action(&mut plan, it).pool = random.random_bool(0.3).then_some(0));
        let built = Farm::default().build(&plan, before, seed).unwrap();
        assert_eq!((built.disk, built.reports.len()), (expected, 9), "seed {seed}");
    }
}

#[test]
fn a_step_that_looks_for_a_later_step_s_output_does_not_wait_for_it() {
    check(&plan([("a", vec![], "?b =1 >a"), ("b", vec![0], "<a >b")]), "", "a=1 b=1", 0);
    let each_other = plan([("a", vec![], "?b =1 >a"), ("b", vec![], "?a =2 >b")]);
    assert!(builds(&each_other, "").all(|built| built.reports.len() == 2));
}

#[test]
fn unordered_steps_that_append_to_one_file_lose_nothing_and_run_few_times() {
    let steps = (0..100).map(|step| (step.to_string(), vec![], format!("=x +log >{step}")));
    for built in builds(&plan(steps), "").take(5) {
        assert_eq!(built.disk["log"], Some("x".repeat(100)));
        assert!(built.runs.len() < 400, "{} runs", built.runs.len());
    }
}

#[test]
fn a_given_file_is_seen_only_by_its_own_step() {
    let mut plan = plan([("a", vec![], "<r/args >a"), ("b", vec![0], "?r/args <r =2 >b")]);
    action(&mut plan, 0).given_files.push(("r/args".into(), "1".into()));
    check(&plan, "", "a=1 b=2", 0);
}

#[test]
fn an_output_s_folder_is_made_behind_a_symlink_and_not_over_it() {
    let plan = plan([("link/d/a", vec![], "<link <real/d >real/d/a")]);
    for built in builds(&plan, "link=->real real/x=") {
        assert_eq!(built.disk, disk("link=->real real/x= real/d/a=->real"));
    }
}

#[test]
fn a_step_that_leaves_its_output_missing_is_never_reused() {
    let mut plan = plan([("never", vec![], "=1 >a"), ("b", vec![0], "<a >b")]);
    assert!(builds(&plan, "").all(|it| it.runs == [(0, true), (0, false), (1, true)]));
    action(&mut plan, 0).never_reuse = true;
    assert!(builds(&plan, "").all(|it| it.runs == [(0, false), (1, true)]));
}

#[test]
fn failures_stop_their_descendants_and_at_the_limit_all_else() {
    let steps = [("a", vec![], "=1 >a ?no !"), ("b", vec![0], ">b"), ("c", vec![], "=2 >c")];
    let mut plan = Plan { pools: vec![1], ..plan(steps) };
    (0..3).for_each(|step| action(&mut plan, step).pool = Some(0));
    check(&plan, "", "a=1 c=2", 1);
    check(&Plan { max_failures: 1, ..plan }, "", "a=1", 1);
}

#[test]
fn a_step_that_lacks_a_file_which_nobody_makes_fails_in_the_end() {
    let steps = [("a", vec![], "=1 >a <no"), ("b", vec![0], ">b"), ("c", vec![], "=2 >c")];
    check(&Plan { max_failures: 1, ..plan(steps) }, "", "a=1 c=2", 1);
}

#[test]
fn a_pool_is_never_overfull_and_the_longest_path_goes_first() {
    let steps = (0..6).map(|step| (step.to_string(), vec![], format!(">{step}")));
    let mut plan = Plan { pools: vec![2], ..plan(steps) };
    (0..6).for_each(|step| action(&mut plan, step).pool = Some(0));
    plan.steps[5].after.push(4);
    (action(&mut plan, 5).cost, action(&mut plan, 2).cost) = (9, 5);
    for built in builds(&plan, "") {
        assert_eq!((built.most_at_once, built.reports.len()), (2, 6));
        assert_eq!(built.runs[..2], [(4, true), (2, true)]);
    }
}

#[test]
fn a_step_gets_more_memory_until_no_node_has_more() {
    let mut plan = plan([("a", vec![], "*11 >a"), ("b", vec![0], "*20")]);
    let built = builds(&plan, "").next().unwrap();
    assert_eq!(built.reports[0].memory_bytes, Some(12 << 30));
    assert!(built.reports[1].text.starts_with("it needs more than 14336 MiB"));
    action(&mut plan, 0).memory_bytes = built.reports[0].memory_bytes;
    assert_eq!(builds(&plan, "").next().unwrap().runs[..2], [(0, true), (1, true)]);
}

#[test]
fn a_change_in_a_folder_leaves_the_folder_around_it_as_it_was_sent() {
    let (plan, farm) = (plan([("a", vec![], "="), ("c", vec![0], "=")]), Farm::default());
    let empty = farm.put(&Disk::new(), "");
    let folders = [("/b".into(), empty), ("/b/home/project".into(), empty)];
    let mut run = Run::new(&plan, &farm, &folders).unwrap();
    let first = run.start().unwrap().unwrap();
    run.end(first.step, Ending::Exited(farm.exit(&disk("home/project/a=")))).unwrap();
    assert_eq!(run.start().unwrap().unwrap().mounts[0], first.mounts[0]);
}

#[test]
fn a_bad_plan_is_refused() {
    for after in [0, 1] {
        assert!(Farm::default().build(&plan([("a", vec![after], "")]), Disk::new(), 0).is_err());
    }
}

#[test]
fn any_build_leaves_what_its_steps_would_one_at_a_time() {
    let shared = ["x", "d/x", "d/y", "d/e/x", "f/x"];
    let before = disk("x=0 d/x=0 d/e/x=0");
    for seed in 0..1_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut steps = Vec::from_iter((0..10).map(|step| {
            let after = Vec::from_iter((0..step).filter(|_| random.random_bool(0.2)));
            let mut script = format!("={step} >o{step}");
            for _ in 0..random.random_range(0..3) {
                script += &match *["+", "+", ">", "-", "folder"].choose(&mut random).unwrap() {
                    "folder" => format!(" -{}", ["d", "d/e"].choose(&mut random).unwrap()),
                    sign => format!(" {sign}{}", shared.choose(&mut random).unwrap()),
                };
            }
            (format!("o{step}"), after, script)
        }));
        steps.push((
            "all".into(),
            Vec::from_iter(0..10),
            format!("?{} >all", shared.join(" =, ?")),
        ));
        let built = Farm::default().build(&plan(steps.clone()), before.clone(), seed).unwrap();
        let mut expected = before.clone();
        for report in &built.reports {
            interpret(&steps[report.step as usize].2, &mut expected);
        }
        assert_eq!((built.disk, built.reports.len()), (expected, 11), "seed {seed}");
    }
}

#[test]
fn a_large_project_s_views_take_a_few_entries_for_each_step() {
    let mut steps = vec![("gen/h".to_owned(), vec![], "=".to_owned())];
    let mut libraries = Vec::new();
    for library in 0..500 {
        let (first, folder) = (steps.len() as u32, format!("{}/{library}", library % 20));
        steps.extend((0..100).map(|object| (format!("{folder}/{object}.o"), vec![0], "=".into())));
        steps.push((format!("lib/{library}.a"), Vec::from_iter(first..first + 100), "=".into()));
        libraries.push(first + 100);
    }
    steps.push(("game".into(), libraries, "=".into()));
    let (plan, farm) = (plan(steps), Farm::default());
    let mut run = Run::new(&plan, &farm, &[("/b".into(), farm.put(&Disk::new(), ""))]).unwrap();
    let mut ended = 0;
    while let Some(start) = run.start().unwrap() {
        let exit = farm.exit(&disk(&format!("{}=", start.action.name)));
        run.end(start.step, Ending::Exited(exit)).unwrap();
        ended += run.take_reports().len();
    }
    assert_eq!(ended, plan.steps.len());
    assert!(farm.written_entries.get() < 2 * ended, "{}", farm.written_entries.get());
}

#[test]
fn steps_that_take_turns_at_a_file_stay_in_their_pool() {
    let steps =
        (0..24).map(|step| (step.to_string(), vec![], format!("=x >{step} +log{}", step / 8)));
    let mut plan = Plan { pools: vec![3], ..plan(steps) };
    (0..24).for_each(|step| action(&mut plan, step).pool = Some(0));
    for built in builds(&plan, "") {
        assert_eq!((built.most_at_once, built.reports.len()), (3, 24));
    }
}
