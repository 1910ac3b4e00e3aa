//! The times that one step leaves on files, as a later one sees them.

use super::Site;

fn site() -> Site {
    Site::with_image(|it| {
        kiln_test_modules::write_image(it, &["make", "mv", "stat", "tar"]).unwrap()
    })
}

#[track_caller]
fn shell(site: &Site, line: &str) {
    let (succeeded, said) = site.run("sh", &["-ec", line]);
    assert!(succeeded, "{said}");
}

#[test]
fn make_sees_the_times_that_an_earlier_step_unpacked() {
    let site = site();
    site.write("src/k/Makefile", "stale fresh: in\n\tcp in $@\n");
    site.describe(
        "build x: do ../src/k.tar\n  line = tar xf ../src/k.tar; :>x\n\
         build a: do x\n  line = make -sC k stale fresh; cat k/stale k/fresh >a; stat -c %Y k/d >>a",
    );
    shell(
        &site,
        "cd src/k; echo new >in; echo old >stale; echo old >fresh; mkdir d; touch -d @1000 stale d
         touch -d @2000 in; touch -d @3000 fresh; cd ..; tar cf k.tar k; rm -r k",
    );
    assert!(site.assert_same_as_ninja(&[]));
    assert_eq!(site.read("build/a"), "new\nold\n1000\n");
    site.assert_settled();
}

#[test]
fn a_copied_time_is_that_of_the_file_here_even_if_the_step_is_reused() {
    let site = site();
    ["src/a", "src/b"].into_iter().for_each(|name| site.write(name, name));
    site.describe(
        "build x: do ../src/a ../src/b\n  line = cp -p ../src/a ../src/b .; :>x\n\
         build y: do x\n  line = mv a c; chmod +x b; :>y\n\
         build out: do y\n  line = stat -c %Y c b >out",
    );
    shell(&site, "touch -d @1000 src/a; touch -d @2000 src/b");
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
    shell(&site, "touch -d @3000 src/a; cd build; rm b c x y out");
    assert_eq!((site.kiln(&[]), &*site.read("build/out")), ((2, 3), "3000\n2000\n"));
}

#[test]
fn the_times_of_sources_pass_through_an_archive() {
    let site = site();
    ["src/a", "src/b"].into_iter().for_each(|name| site.write(name, name));
    site.describe(
        "build k.tar: do ../src/a ../src/b\n  line = tar cf k.tar -C ../src a b\n\
         build x: do k.tar\n  line = tar xf k.tar; :>k.tar; :>x\n\
         build out: do x\n  line = stat -c %Y a b >out",
    );
    shell(&site, "touch -d @1000 src/a; touch -d @2000 src/b");
    assert!(site.assert_same_as_ninja(&[]));
}

#[test]
fn files_keep_the_order_in_which_a_step_wrote_them_even_with_the_same_bytes() {
    let site = site();
    site.describe(
        "build made: do ../src/order\n  \
           line = for it in `cat ../src/order`; do echo $$it >$$it; sleep 0.03; done; :>made\n\
         build out: do made\n  line = ls -t x y z >out",
    );
    for (order, listed) in [("x y z", "z\ny\nx\n"), ("z x y", "y\nx\nz\n")] {
        site.write("src/order", order);
        assert!(site.assert_same_as_ninja(&[]));
        assert_eq!(site.read("build/out"), listed);
        site.assert_settled();
    }
}

#[test]
fn a_step_sees_the_times_that_an_unordered_step_set() {
    let site = site();
    site.describe(
        "build x y: do ../src/time\n  line = echo >x; echo >y; touch -d @`cat ../src/time` x y\n\
         build out: do ../src/time\n  line = sleep 0.03; stat -c %Y x y >out",
    );
    for time in ["1000\n", "2000\n"] {
        site.write("src/time", time);
        assert!(site.assert_same_as_ninja(&["-j", "1"]));
        assert_eq!(site.read("build/out"), time.repeat(2));
    }
}

#[test]
fn a_command_that_spells_a_comparison_sees_real_times_although_it_reads_both_files() {
    let site = site();
    ["src/a", "src/b"].into_iter().for_each(|name| site.write(name, name));
    site.describe(
        "build out: do ../src/a ../src/b\n  \
           line = cat ../src/a ../src/b; [ ../src/a -nt ../src/b ]; echo $$? >out",
    );
    for newer in ["a", "b"] {
        shell(&site, &format!("touch -d @1000 src/*; touch -d @2000 src/{newer}; rm -f build/out"));
        assert!(site.assert_same_as_ninja(&[]));
    }
}

#[test]
fn a_linked_output_that_comes_back_the_same_leaves_no_work() {
    let site = site();
    site.describe("build a: do ../src/a\n  line = rm -f a; echo x >a; ln -f a b");
    for text in ["old", "new"] {
        site.write("src/a", text);
        assert!(site.assert_same_as_ninja(&[]));
        site.assert_settled();
    }
}

#[test]
fn the_seconds_between_two_files_are_kept() {
    let site = site();
    site.describe(
        "build made: do\n  line = echo >x; sleep 2; echo >z; :>made\n\
         build out: do made\n  line = echo $$((`stat -c %Y z` - `stat -c %Y x` > 1)) >out",
    );
    site.assert_same_as_ninja(&[]);
}

#[test]
fn times_before_1970_are_shown_and_kept() {
    let site = site();
    ["src/a", "src/b"].iter().for_each(|it| site.write(it, ""));
    site.describe(
        "build copy: do ../src/b\n  line = cp -p ../src/a side; :>copy\n\
         build out: do copy\n  line = stat -c %Y ../src/a side >out",
    );
    shell(&site, "touch -d @-1000 src/a");
    site.kiln(&[]);
    assert_eq!(site.read("build/out"), "-1000\n-1000\n");
}

#[test]
fn a_restat_output_that_is_written_again_is_newer_than_what_preceded_it() {
    let site = site();
    site.describe(
        "build stamp: do ../src/a\n  line = cp ../src/a side; sleep 0.03; :>stamp\n  restat = 1\n\
         build out: do stamp\n  line = test stamp -nt side; echo $$? >out",
    );
    site.write("src/a", "old");
    site.kiln(&[]);
    site.write("src/a", "new");
    site.assert_same_as_ninja(&[]);
}

#[test]
fn a_time_that_is_computed_from_a_sources_leaves_no_work() {
    let site = site();
    site.write("src/a", "text");
    site.describe(
        "build out: do ../src/a\n  line = cp ../src/a out; touch -r ../src/a -d '+1 sec' out",
    );
    site.kiln(&[]);
    site.assert_settled();
}

#[test]
fn a_script_sees_real_times_whatever_it_reads_and_is_called() {
    let site = site();
    ["src/a", "src/b"].into_iter().for_each(|name| site.write(name, name));
    site.write("src/cc", "#!/bin/sh\ncd ../src; cat a b; stat -c %Y a b link");
    site.describe("build out: do ../src/a\n  line = ../src/cc >out");
    shell(&site, "cd src; chmod +x cc; ln -s a link; touch -hd @1000 a link; touch -d @2000 b");
    assert!(site.assert_same_as_ninja(&[]));
    site.assert_settled();
}

#[test]
fn a_step_that_may_draw_random_bytes_is_not_given_an_earlier_builds() {
    let site = site();
    let draw = "dd if=/dev/urandom count=1";
    site.write("build/draw.sh", draw);
    site.describe(&format!("build a: do\n  line = {draw} >a\nbuild b: do\n  line = sh draw.sh >b"));
    let [first, second] = [(); 2].map(|()| {
        site.kiln(&[]);
        site.assert_settled();
        let keys = ["build/a", "build/b"].map(|it| std::fs::read(site.path(it)).unwrap());
        shell(&site, "rm build/a build/b");
        keys
    });
    assert!(first[0] != second[0] && first[1] != second[1]);
}

#[test]
fn a_side_output_follows_the_time_of_an_undeclared_input() {
    let site = Site::start();
    site.write("src/a", "text");
    site.describe("build stamp: do\n  line = cp -p ../src/a copy; touch stamp");
    site.kiln(&[]);
    assert!(site.run("touch", &["-d@1000", "src/a"]).0);
    site.kiln(&[]);
    assert!(!site.run("test", &["build/copy", "-nt", "src/a"]).0, "the copy is stale");
}
