//! Extended attributes, which no tree holds.

use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::Farm;

/// Gives each of these files and folders its own path as a tag.
fn tag(farm: &Farm, paths: &[&str]) {
    for it in paths {
        let path = farm.cluster.path(&format!("src/{it}"));
        setxattr(path, "user.tag", it.as_bytes(), XattrFlags::empty()).unwrap();
    }
}

fn tag_of(farm: &Farm, path: &str) -> String {
    let (path, mut bytes) = (farm.cluster.path(&format!("src/{path}")), [0; 64]);
    let len = getxattr(path, "user.tag", &mut bytes[..]).unwrap_or(0);
    String::from_utf8_lossy(&bytes[..len]).into()
}

#[test]
fn what_a_program_edits_or_moves_keeps_its_attributes() {
    let farm = Farm::start("--nodes 1");
    for name in ["edited", "moved", "both", "art/a", "art/b", "art/plain"] {
        farm.cluster.write(&format!("src/{name}"), &name[..3]);
    }
    tag(&farm, &["edited", "moved", "both", "art", "art/a", "art/b"]);
    let flags = ["-o", &farm.cluster.path("")];
    farm.printed(&flags, "echo >>edited; mv moved new; mv art assets; mv both x; echo >>x; :>made");
    let paths = ["edited", "new", "x", "assets", "assets/a", "assets/b", "assets/plain", "made"];
    let expected = ["edited", "moved", "both", "art", "art/a", "art/b", "", ""];
    assert_eq!(paths.map(|it| tag_of(&farm, it)), expected);

    let mut unsure = farm.sh(&flags, "rm new; mv x y; echo >>y");
    assert!(!unsure.finish().0 && unsure.stderr().contains("extended attributes"));
    assert_eq!(paths.map(|it| tag_of(&farm, it)), expected);
    farm.printed(&flags, "rm -r assets new; mkdir other; :>stamp");
}

/// Runs `script` in a new folder, where all that `tagged` names has tags. Gives those of `left`, or
/// `None` if the result was refused for their sake.
fn tags_after(farm: &Farm, tagged: &str, script: &str, left: &str) -> Option<String> {
    std::fs::remove_dir_all(farm.cluster.path("src")).unwrap();
    for name in ["a", "b", "d/f", "d/g", "one/f"] {
        farm.cluster.write(&format!("src/{name}"), name);
    }
    for name in ["same", "twin", "p/init", "p/s/init"] {
        farm.cluster.write(&format!("src/{name}"), "equal");
    }
    for name in ["d/empty/inner", "empty"] {
        std::fs::create_dir_all(farm.cluster.path(&format!("src/{name}"))).unwrap();
    }
    tag(farm, &Vec::from_iter(tagged.split(' ')));
    let tags = |paths: &str| Vec::from_iter(paths.split(' ').map(|it| tag_of(farm, it))).join(" ");
    let mut run = farm.sh(&["-o", &farm.cluster.path("")], script);
    if run.finish().0 {
        return Some(tags(left));
    }
    assert!(run.stderr().contains("extended attributes"), "{script}: {}", run.stderr());
    assert_eq!(tags(tagged), tagged, "{script}");
    None
}

#[test]
fn attributes_follow_a_move_that_no_equal_file_shows_or_it_is_refused() {
    let farm = Farm::start("--nodes 1");
    let cases = [
        ("d/empty d/empty/inner", "mv d x", "x/empty x/empty/inner", Some("d/empty d/empty/inner")),
        ("empty", "mv empty x", "x", Some("empty")),
        ("one", "mv one x; echo new >t; mv t x/f", "x", Some("one")),
        ("d", "mv d d.1; mkdir d", "d.1", Some("d")),
        ("d", "rm -r one; mv d one", "one", Some("d")),
        ("a", "echo x >>a; mv a a.1; :>a", "a.1", Some("a")),
        ("p/init p/s/init", "mv p x", "x/init x/s/init", Some("p/init p/s/init")),
        ("d/f", "rm -r one; mv d one; echo x >>one/f", "one/f", Some("d/f")),
        ("a", "mv a x; cp x a", "x", Some("a")),
        ("one", "mkdir x; mv one/f x; rm -r one", "x", Some("")),
        ("d d/f", "mv d x; rm -r x", "d", Some("")),
        ("d", "mv d x; mkdir -p d/new; rm -r x", "d/new", Some("")),
        ("a d", "rm -r a d; mkdir x; echo x >>b", "b x", Some(" ")),
        ("one", "mv one x; rm x/f; mkdir y", "", None),
        ("empty", "mv empty x; mkdir x/new", "", None),
        ("a", "echo x >>a; mv a b", "", None),
        ("same", "mv same z; mv twin c", "", None),
    ];
    let left =
        cases.map(|(tagged, script, left, _)| (script, tags_after(&farm, tagged, script, left)));
    assert_eq!(left, cases.map(|it| (it.1, it.3.map(String::from))));
}

/// An open bug: see `journal/bugs/exec-drops-an-empty-folders-attributes.md`.
#[test]
#[should_panic = "they went with its file"]
fn a_moved_folder_keeps_its_attributes_though_its_files_move_on() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/a", "");
    let left = tags_after(&farm, "one", "mv one x; mkdir y; mv x/f y", "x");
    assert!(left.is_none_or(|it| it == "one"), "they went with its file");
}

#[test]
fn what_a_step_edits_or_moves_keeps_its_attributes() {
    let farm = Farm::start("--nodes 1");
    let rules = "rule r\n  command = $line; :>$out\n\
                 build one: r\n  line = echo >>edited\nbuild two: r\n  line = mv moved new\n";
    for name in ["build.ninja", "edited", "moved"] {
        farm.cluster.write(&format!("src/{name}"), rules);
    }
    tag(&farm, &["edited", "moved"]);
    let mut ninja = farm.cluster.command(&["ninja", "--image", &farm.image]);
    let output = ninja.current_dir(farm.cluster.path("src")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(["edited", "new"].map(|it| tag_of(&farm, it)), ["edited", "moved"]);
}

/// An open bug: see `journal/bugs/exec-drops-a-files-attributes.md`.
#[test]
#[should_panic = "the copy lacks it"]
fn a_program_can_copy_an_attribute() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/a", "");
    tag(&farm, &["a"]);
    farm.printed(&["-o", &farm.cluster.path("")], "cp -a a b");
    assert_eq!(tag_of(&farm, "b"), "a", "the copy lacks it");
}
