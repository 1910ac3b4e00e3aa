//! Projects as CMake and Meson configure them, built with this machine's C compiler.

use std::{fs, path::Path, process::Command};

use super::{Site, tools};

/// Prints the files that `cc` and `ar` need, which are a hundredth of a whole machine's.
const TOOLCHAIN: &str = r#"
    programs=$(for name in cc ar gcc-ar ranlib as ld; do command -v $name; done
        for name in cc1 collect2 lto-wrapper; do cc -print-prog-name=$name; done
        cc -print-file-name=liblto_plugin.so; command -v "$1")
    echo "$programs"; ldd $programs | grep -o '/[^ ]* (' | tr -d ' ('
    ls /usr/include/stdc-predef.h /usr/share/cmake*/Modules/CMake.cmake
    echo 'int main() {}' | cc -xc - -o /dev/null -Wl,--trace | grep /lib
"#;

fn site(generator: &str) -> Site {
    let mut site = Site::with_image(|image| {
        for name in ["bin", "lib"] {
            if let Ok(target) = fs::read_link(Path::new("/").join(name)) {
                fs::create_dir_all(image.join("usr")).unwrap();
                fs::rename(image.join(name), image.join("usr").join(name)).unwrap();
                std::os::unix::fs::symlink(target, image.join(name)).unwrap();
            }
        }
        let listed = Command::new("sh").args(["-c", TOOLCHAIN, "sh", generator]).output().unwrap();
        for path in str::from_utf8(&listed.stdout).unwrap().lines() {
            if !path.starts_with(&tools()) {
                // The linker's paths have `..`, and go through the symlink `/lib`.
                let (folder, name) = path.rsplit_once('/').unwrap();
                let copy = image
                    .join(fs::canonicalize(folder).unwrap().strip_prefix("/").unwrap())
                    .join(name);
                fs::create_dir_all(copy.parent().unwrap()).unwrap();
                fs::copy(path, copy).unwrap();
            }
        }
    });
    site.flags = &["--strategy", "remote"];
    site.write("include/rules.h", "#define LIVES 3\n");
    site.write("src/rules.c", "#include \"rules.h\"\nint lives(void) { return LIVES; }\n");
    site.write("src/bonus.txt", "#define BONUS 4\n");
    let main = "int lives(void), printf(const char *, ...);\n#include \"bonus.h\"\n\
        int main(void) { return !printf(\"%d\", lives() + BONUS); }\n";
    site.write("src/main.c", main);
    site
}

/// `settings` is the generator's file, and `define` a line for it that changes every command.
fn check(site: &Site, settings: &str, define: &str) {
    let score = || site.run(&site.path("build/game"), &[]).1;
    assert!(site.assert_same_as_ninja(&[]));
    assert_eq!(score(), "7");
    site.assert_settled();

    site.write("include/rules.h", "#define LIVES 5\n");
    assert_eq!((site.kiln(&[]), &*score()), ((3, 5), "9"));
    site.assert_settled();

    site.write("include/rules.h", "#define LIVES 6\n");
    assert!(site.ninja(&[]).1.contains("[3/3]"));
    assert_eq!(score(), "10");

    site.write(settings, &site.read(settings).replace("# more", define));
    assert_eq!(site.kiln(&[]).1, 5);
    assert!(site.read("build/build.ninja").contains("-DMORE"));
    site.assert_settled();

    assert!(site.start_kiln(&["-t", "clean"]).finish().0);
    assert!(!Path::new(&site.path("build/game")).exists());
    assert_eq!((site.kiln(&[]), &*score()), ((1, 5), "10"), "only the copy of a header runs again");
}

fn cmake_site() -> (Site, String) {
    let own = format!("{}/cmake/data/bin/cmake", tools());
    let cmake = if Path::new(&own).exists() { own } else { "cmake".into() };
    let site = site(&cmake);
    let lists = "cmake_minimum_required(VERSION 3.20)\nproject(game C)\n# more\n\
        add_custom_command(OUTPUT bonus.h DEPENDS src/bonus.txt\n\
          COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_SOURCE_DIR}/src/bonus.txt bonus.h)\n\
        include_directories(include ${CMAKE_BINARY_DIR})\nadd_library(rules src/rules.c)\n\
        add_executable(game src/main.c bonus.h)\ntarget_link_libraries(game rules)\n\
        install(TARGETS game)\n";
    site.write("CMakeLists.txt", lists);
    // An archive's command runs CMake, which is not among the system's programs if xtask has installed it.
    site.write(".kiln-remote", "--upload=**");
    (site, cmake)
}

#[test]
fn a_cmake_project_is_built_as_ninja_builds_it() {
    let (site, cmake) = cmake_site();
    let (succeeded, said) = site.run(&cmake, &["-GNinja", "-Bbuild"]);
    assert!(succeeded, "{said}");
    check(&site, "CMakeLists.txt", "add_compile_definitions(MORE)");
}

#[test]
fn kiln_can_be_the_make_program_of_cmake() {
    let (site, cmake) = cmake_site();
    let program = site.start_kiln(&["--make-program"]).finish().1;
    let program = format!("-DCMAKE_MAKE_PROGRAM={}", program.trim());
    let prefix = format!("-DCMAKE_INSTALL_PREFIX={}", site.cluster.path("prefix"));
    let (succeeded, said) = site.run(&cmake, &["-GNinja", "-Bbuild", &program, &prefix]);
    assert!(succeeded && said.contains("ABI info - done"), "{said}");
    let said = site.run(&cmake, &["--build", "build", "-j9", "--target", "install"]).1;
    assert!(said.contains("6 ran"), "{said}");
    assert_eq!(site.run(&site.cluster.path("prefix/bin/game"), &[]).1, "7");
    assert!(site.run(&cmake, &["--build", "build", "--target", "clean"]).0);
    assert!(!Path::new(&site.path("build/game")).exists());
}

#[test]
fn a_meson_project_is_built_as_ninja_builds_it() {
    let site = site("cp");
    let build = "project('game', 'c')\n# more\n\
        bonus = custom_target('bonus', input: 'src/bonus.txt', output: 'bonus.h',\n\
          command: ['cp', '@INPUT@', '@OUTPUT@'])\n\
        rules = static_library('rules', 'src/rules.c', include_directories: 'include')\n\
        executable('game', 'src/main.c', bonus, link_with: rules)\n";
    site.write("meson.build", build);
    let (succeeded, said) = site.run("meson", &["setup", "build"]);
    assert!(succeeded, "{said}");
    check(&site, "meson.build", "add_project_arguments('-DMORE', language: 'c')");
}

#[test]
fn a_compile_finds_odd_include_folders_and_knows_a_copied_header() {
    let site = site("cp");
    for name in ["my sdk@2/a.h", "sdk/include/b.h", "sdk/lib/pkgconfig/sdk.pc"] {
        site.cluster.write(&format!("home/{name}"), "");
    }
    site.write("src/point.h", "#pragma once\nstruct point { int x; };\n");
    site.write("src/a.c", "#include <a.h>\n#include <b.h>\n");
    site.write("src/b.c", "#include <point.h>\n#include \"point.h\"\n");
    let home = site.cluster.path("home");
    site.describe(&format!(
        "build a.o: do ../src/a.c\n  \
           line = cc -I\"{home}/my sdk@2\" -I{home}/sdk/lib/pkgconfig/../../include -c ../src/a.c\n\
         build b.o: do ../src/b.c\n  line = cc -I. -c ../src/b.c"
    ));
    assert!(site.run("cp", &["-p", "src/point.h", "build"]).0);
    site.write(".kiln-remote", "--upload=**");
    assert!(site.compare_with_ninja(&[]).0);
    site.assert_settled();
}
