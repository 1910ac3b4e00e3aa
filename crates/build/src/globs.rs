//! The globs of `--upload`, `--remote` and `--local`, which mean what they do in a `.gitignore`.

use std::path::Path;

use kiln_files::IgnoreFile;
use kiln_ninja::canonical;

/// A list of globs, of which the last that matches decides. All paths are absolute.
#[derive(Default)]
pub struct Globs(Vec<Glob>);

struct Glob {
    /// One for each folder from which it counts.
    lines: Vec<IgnoreFile>,
    /// A file such as `a[1].o` is also named by its own spelling.
    spelt: String,
}

impl Globs {
    /// Each pattern counts both from the build folder and from `other`, unless it begins with `./` or `../`.
    pub fn new<'a>(
        patterns: impl IntoIterator<Item = &'a String>,
        build_folder: &str,
        other: Option<&str>,
    ) -> Result<Self, String> {
        let parse = |pattern: &String| {
            let glob = Glob::new(pattern, build_folder.as_ref(), other.map(Path::new));
            glob.map_err(|why| format!("the pattern `{pattern}` {why}"))
        };
        patterns.into_iter().map(parse).collect::<Result<_, _>>().map(Self)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether they take in `path` itself or leave it out, if they mention it.
    pub fn verdict(&self, path: &Path, is_folder: bool) -> Option<bool> {
        self.0.iter().rev().find_map(|glob| {
            let found = glob.lines.iter().find_map(|it| it.ignores(path, is_folder));
            found.or((path.as_os_str() == &*glob.spelt).then_some(true))
        })
    }

    /// The same for a file, or else for the nearest folder above it that they mention.
    pub fn verdict_within(&self, path: &Path) -> Option<bool> {
        path.ancestors().find_map(|it| self.verdict(it, it != path))
    }
}

impl Glob {
    fn new(pattern: &str, build_folder: &Path, other: Option<&Path>) -> Result<Self, String> {
        if pattern.split_once('{').is_some_and(|it| it.1.contains(',') && it.1.contains('}')) {
            return Err("has braces, which are plain characters; give a pattern for each".into());
        }
        let (sign, text) = pattern.split_at(usize::from(pattern.starts_with('!')));
        let mut folders = Vec::from_iter([build_folder].into_iter().chain(other));
        let mut line = text.to_owned();
        // A whole path, or one that begins with dots, says which folder it means.
        let inside = |it: &&Path| text.strip_prefix(it.to_str()?).filter(|it| it.starts_with('/'));
        if let Some((folder, rest)) = folders.iter().find_map(|it| Some((*it, inside(it)?))) {
            (folders, line) = (vec![folder], rest.into());
        } else if text.starts_with("./") || text.starts_with("../") {
            let (mut folder, mut rest) = (build_folder, text);
            while let Some((dots @ ("." | ".."), later)) = rest.split_once('/') {
                (folder, rest) =
                    (folder.parent().filter(|_| dots == "..").unwrap_or(folder), later);
            }
            (folders, line) = (vec![folder], format!("/{rest}"));
        }
        let parse = |folder: &Path| {
            let parsed = IgnoreFile::parse("/".as_ref(), format!("{sign}{line}").as_bytes());
            let mut file = parsed.map_err(|error| error.to_string().replacen("line 1 ", "", 1))?;
            file.folder = folder.into();
            Ok(file)
        };
        Ok(Self {
            lines: folders.into_iter().map(parse).collect::<Result<_, String>>()?,
            spelt: canonical(&build_folder.join(pattern).to_string_lossy()),
        })
    }
}

#[test]
fn a_glob_counts_from_either_folder_and_its_star_stops_at_a_slash() {
    for (patterns, taken, left) in [
        ("gen/*.h", "/b/gen/a.h /p/gen/a.h", "/b/gen/private/a.h /b/x/gen/a.h /gen/a.h"),
        ("*.h !key.h", "/b/a.h /p/x/a.h", "/b/key.h /else/a.h"),
        ("/a.h gen/ !gen/key.h", "/b/a.h /b/gen/x/b", "/b/x/a.h /b/gen/key.h"),
        ("./a.h ../else/*.h", "/b/a.h /else/a.h", "/p/a.h /b/x/a.h /else/x/a.h"),
        ("/b/a.h a[1].h", "/b/a.h /b/a[1].h", "/p/a.h /b/x/a.h"),
    ] {
        let patterns = Vec::from_iter(patterns.split(' ').map(String::from));
        let globs = Globs::new(&patterns, "/b", Some("/p")).unwrap();
        let takes = |path: &str| globs.verdict_within(path.as_ref()) == Some(true);
        assert!(taken.split(' ').all(takes) && !left.split(' ').any(takes), "{patterns:?}");
    }
    for wrong in ["{a,b}.h", "'**'", r"gen\a.h", "a.h # mine", "a["] {
        assert!(Globs::new([&wrong.into()], "/b", None).is_err(), "{wrong}");
    }
}
