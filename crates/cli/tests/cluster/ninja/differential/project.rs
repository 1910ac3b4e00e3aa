//! A random project, as the files that describe it.

use std::collections::BTreeMap;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

pub const SOURCE_COUNT: usize = 3;
const STEP_COUNT: usize = 7;

/// What a step makes: the path that its users declare, and the file that they read.
#[derive(Clone)]
struct Product {
    declared: String,
    read: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Plain,
    Phony,
    /// It leaves its output alone if that would be the same.
    Restat,
    /// Its output is empty, and it has an undeclared one.
    Stamp {
        restats: bool,
    },
    Depfile {
        is_logged: bool,
    },
    /// Two steps and their dyndep file, which says that the second reads a module of the first.
    Dyndep,
    Generator,
}

const KINDS: [Kind; 9] = [
    Kind::Plain,
    Kind::Phony,
    Kind::Restat,
    Kind::Stamp { restats: false },
    Kind::Stamp { restats: true },
    Kind::Depfile { is_logged: false },
    Kind::Depfile { is_logged: true },
    Kind::Dyndep,
    Kind::Generator,
];

/// The ways to make the build file: by hand, as CMake does, and as GN does.
const REGENERATIONS: [&str; 3] = [
    "",
    "build build.ninja: do ../src/manifest\n  line = cp ../src/manifest build.ninja\n  generator = 1\n",
    "build build.ninja: phony made\n\
     build made: do ../src/manifest\n  line = cp ../src/manifest build.ninja; touch made\n  generator = 1\n",
];

pub struct Step {
    pub kind: Kind,
    input: Product,
    /// Only a depfile or a dyndep file names this.
    discovered: Product,
    undeclared: Option<Product>,
    pub is_local: bool,
    /// Whether it begins with a script of its own, by which it can be made to fail.
    pub has_gate: bool,
    /// Whether it adds a line to a file whenever it runs.
    counts_runs: bool,
    /// A part of its command and of its result.
    pub version: u32,
}

pub struct Project {
    pub steps: Vec<Step>,
    regeneration: &'static str,
    /// Whether some inputs are not declared, so that Ninja may be stale.
    pub is_sloppy: bool,
}

impl Project {
    pub fn new(random: &mut StdRng) -> Self {
        let same = |path: String| Product { declared: path.clone(), read: path };
        let mut products =
            Vec::from_iter((0..SOURCE_COUNT).map(|it| same(format!("../src/s{it}"))));
        let (is_sloppy, mut steps) = (random.random_bool(0.3), Vec::new());
        let local_share = *[0.0, 0.3, 0.5].choose(random).unwrap();
        for index in 0..STEP_COUNT {
            let kind = *KINDS.choose(random).unwrap();
            let is_local = kind == Kind::Generator || random.random_bool(local_share);
            let input =
                products[products.len().saturating_sub(4)..].choose(random).unwrap().clone();
            let source = products[..SOURCE_COUNT].choose(random).cloned();
            let read = match kind {
                Kind::Phony => input.read.clone(),
                Kind::Stamp { .. } => format!("side{index}"),
                _ => format!("o{index}"),
            };
            steps.push(Step {
                kind,
                input,
                discovered: products.choose(random).unwrap().clone(),
                undeclared: source.filter(|_| is_sloppy && !is_local && random.random_bool(0.5)),
                is_local,
                has_gate: kind != Kind::Phony && random.random_bool(0.3),
                counts_runs: !is_sloppy && random.random_bool(0.5),
                version: 0,
            });
            products.push(Product { declared: format!("o{index}"), read });
        }
        Self { steps, regeneration: REGENERATIONS.choose(random).unwrap(), is_sloppy }
    }

    pub fn has_local_steps(&self) -> bool {
        !self.regeneration.is_empty() || self.steps.iter().any(|it| it.is_local)
    }

    /// The file in which the user describes the build.
    pub fn manifest_path(&self) -> &'static str {
        if self.regeneration.is_empty() { "build/build.ninja" } else { "src/manifest" }
    }

    /// The files of a new checkout, apart from the build file.
    pub fn sources(&self) -> BTreeMap<String, String> {
        let sources = (0..SOURCE_COUNT).map(|it| (format!("src/s{it}"), format!("s{it}\n")));
        let mut files = BTreeMap::from_iter(sources);
        for (i, step) in self.steps.iter().enumerate() {
            let more = &step.discovered.declared;
            let dyndep = format!(
                "ninja_dyndep_version = 1\nbuild m{i} | mod{i}: dyndep\nbuild o{i}: dyndep | mod{i} {more}\n"
            );
            files.extend((step.kind == Kind::Dyndep).then_some((format!("src/dd{i}"), dyndep)));
            files.extend(step.has_gate.then_some((format!("src/gate{i}"), String::new())));
        }
        files
    }

    /// Without `orders_headers`, only the last build's depfiles put steps after their headers.
    pub fn manifest(&self, orders_headers: bool) -> String {
        let edges = self.steps.iter().enumerate().map(|(i, it)| it.edges(i, orders_headers));
        let defaults = String::from_iter((0..STEP_COUNT).map(|it| format!(" o{it}")));
        let (regeneration, edges) = (self.regeneration, String::from_iter(edges));
        format!(
            "rule do\n  command = $line\nrule here\n  command = $line\n{regeneration}{edges}default{defaults}\n"
        )
    }
}

impl Step {
    fn edges(&self, i: usize, orders_headers: bool) -> String {
        let Self { input: Product { declared, read }, discovered, version, .. } = self;
        let (more, unsaid) = (&discovered.read, self.undeclared.as_ref().map_or("", |it| &it.read));
        let join = |others: &str, to: &str| {
            format!("cat {read} {unsaid} {others} >{to}{i}; echo v{version} >>{to}{i}")
        };
        let (mut inputs, mut rest) = (declared.clone(), String::new());
        inputs.extend(self.has_gate.then(|| format!(" ../src/gate{i}")));
        let mut line = match self.kind {
            Kind::Phony => return format!("build o{i}: phony {declared}\n"),
            Kind::Plain => {
                join("", "o") + &format!("; chmod {} o{i}", [755, 644][*version as usize % 2])
            }
            Kind::Restat => {
                rest += "  restat = 1\n";
                format!("read x <{read}; echo $$x >t{i}; cmp -s t{i} o{i} || cp t{i} o{i}; rm t{i}")
            }
            Kind::Stamp { restats } => {
                rest.extend(restats.then_some("  restat = 1\n"));
                join("", "side") + &format!("; touch o{i}")
            }
            Kind::Depfile { is_logged } => {
                inputs.extend(orders_headers.then(|| format!(" || {}", discovered.declared)));
                rest += &format!("  depfile = o{i}.d\n");
                rest.extend(is_logged.then_some("  deps = gcc\n"));
                join(more, "o") + &format!("; echo o{i}: {} {more} >o{i}.d", discovered.declared)
            }
            Kind::Dyndep => {
                inputs += &format!(" || dd{i}");
                rest += &format!(
                    "  dyndep = dd{i}\nbuild dd{i}: do ../src/dd{i} {declared}\n  line = cp ../src/dd{i} dd{i}\n\
                     build m{i}: do {declared} || dd{i}\n  line = cat {read} >mod{i}; touch m{i}\n  dyndep = dd{i}\n"
                );
                join(&format!("mod{i} {more}"), "o")
            }
            Kind::Generator => {
                rest += "  generator = 1\n";
                join("", "o")
            }
        };
        if self.has_gate {
            line = format!(". ../src/gate{i}; {line}");
        }
        line.extend(self.counts_runs.then(|| format!("; echo ran >>../src/runs{i}")));
        let rule = if self.is_local { "here" } else { "do" };
        format!("build o{i}: {rule} {inputs}\n  line = {line}\n{rest}")
    }
}
