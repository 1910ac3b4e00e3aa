//! What an async task sees of a file whose top level needs a package that only native tasks have.

use serde_json::{Value, json};

use super::{assert_says, run};
use crate::harness::{Cluster, Running};

const CONFIG: &str = "SIZE = 4\nORDER = [1, 2]\n\
    def double(n): return 2 * n\n\
    def order(): return ORDER\n";
const TABLES: &str = "import numpy as np\nSEEN = []\nSIDE = 8\nLUT = np.arange(SIDE)\n\
    def ramp(n): return np.arange(n)\n\
    def note(it: np.ndarray): SEEN.append(it)\n";

/// Runs an async task that gives `expression`, in a file that begins with `top` and has a native task.
fn probe(cluster: &Cluster, top: &str, expression: &str) -> Running {
    cluster.write("project/config.py", CONFIG);
    cluster.write("project/tables.py", TABLES);
    cluster.write("project/circle.py", "from job import A\n");
    let source = format!(
        "import kiln, numpy as np\n{top}\n\
         @kiln.task(image='art')\ndef leaf() -> None: np.zeros(1)\n\
         @kiln.task\nasync def probe():\n \
           try: return {expression}\n \
           except Exception: return 'a guess'\n"
    );
    run(cluster, &cluster.write("project/job.py", source), "probe")
}

#[test]
fn what_no_skipped_statement_could_change_keeps_its_value() {
    let cluster = Cluster::start();
    let cases: &[(&str, &str, Value)] = &[
        ("N = 3\nA = [N]\nT = np.arange(N)\ndel np", "[N, A]", json!([3, [3]])),
        ("import math\nA = [1]\ndef f(): return np.pi * math.e\nT = f()", "A", json!([1])),
        ("import config\nT = np.ones(config.double(config.SIZE))", "config.ORDER", json!([1, 2])),
        ("from tables import SIDE, LUT, ramp\nT = ramp(SIDE) - LUT", "SIDE", json!(8)),
        ("from tables import *", "SIDE", json!(8)),
        ("import os\nclass S: n = 1\ndef f(a: np.ndarray, s: S): os.abort()", "S.n", json!(1)),
        ("import config\nconfig.ORDER.append(3)\nimport scipy", "config.ORDER", json!([1, 2, 3])),
        ("class S: n = 2\nW = (1, 2)\nT = np.array(W) * S.n", "[S.n, *W]", json!([2, 1, 2])),
        ("import os, tempfile\nT = np.ones(1)", "os.listdir(tempfile.mkdtemp())", json!([])),
        (
            "T = np.ones(1)\ntry: compile('(', '<a>', 'eval')\nexcept SyntaxError: pass",
            "1",
            json!(1),
        ),
        ("N = np.pi\nN = 2", "N", json!(2)),
        ("A = [1]\n@np.vectorize\ndef f(n): return n\nclass B(np.ndarray): pass", "A", json!([1])),
    ];
    for (top, expression, wanted) in cases {
        assert_eq!(&probe(&cluster, top, expression).ok()["result"], wanted, "{top}");
    }
}

#[test]
fn a_type_hint_alone_stops_no_class_or_decorated_function() {
    let cluster = Cluster::start();
    let top = "import dataclasses, functools, typing\n\
        @functools.cache\ndef table() -> np.ndarray: print('loading'); return np.ones(1)\n\
        class Step: side: int = 8\n\
        class Blur(Step):\n def apply(self, it: np.ndarray | None) -> np.ndarray: return it\n\
        @dataclasses.dataclass\nclass Mesh: step: Step; points: list[np.ndarray]\n\
        SEEN: dict[str, np.ndarray] = {}";
    let values = "[Blur.side, len(Step.__subclasses__()), Mesh(Step(), []).points, len(SEEN), \
        dataclasses.fields(Mesh)[0].type is Step]";
    assert_eq!(probe(&cluster, top, values).ok()["result"], json!([8, 1, [], 0, true]));
    for expression in
        ["table()", "typing.get_type_hints(Blur.apply)", "typing.get_type_hints(Mesh)"]
    {
        let failed = probe(&cluster, &top.replace("print", "str"), expression).fails("error");
        assert_says(&failed, &["`np` exists only in native tasks"]);
    }
}

#[test]
fn what_a_skipped_statement_could_change_fails_the_task_even_if_it_catches_the_error() {
    let cluster = Cluster::start();
    for (top, expression) in [
        ("A = {'a': [1, 2]}\nB = np.random.shuffle(A['a'])", "A"),
        ("A = [1, 2]\nA[0] = np.pi", "A"),
        ("A = []\ndef fill(): A.append(1); A.append(np.pi)\nB = fill()", "A"),
        ("def f(n): A.append(n)\nV = np.vectorize(f)\nA = []\nB = V([1])", "A"),
        ("def f(a: np.ndarray): A.append(a)\nA = []\nB = f(1)", "A"),
        ("def A(n): return n\nV = np.vectorize(A)", "A(1)"),
        ("B = np.ndarray\nA = B is None", "A"),
        ("A = np.pi", "globals().get('A')"),
        ("A = np.pi", "hasattr(__import__('job'), 'A')"),
    ] {
        let failed = probe(&cluster, top, expression).fails("error");
        assert_says(&failed, &["cannot use `A`", "job.py:", "needs numpy", "into a function"]);
    }
    let hidden = probe(&cluster, "from numpy import round", "round(2.5)").fails("error");
    assert_says(&hidden, &["`round` exists only in native tasks"]);
    let starred = probe(&cluster, "LUT = 1\nfrom tables import *", "LUT").fails("error");
    assert_says(&starred, &["cannot use `LUT`", "tables.py:4"]);
}

#[test]
fn a_statement_that_could_change_more_than_the_names_that_it_loses_is_not_skipped() {
    let cluster = Cluster::start();
    for top in [
        "A = {'a': [1, 2]}\nnp.random.shuffle(A['a'])",
        "B = [1, 2]\nA = {'a': B}\nC = np.random.shuffle(B)",
        "B = [1, 2]\nA = {'a': B}\nC = np.random.shuffle(A['a'])",
        "A = [1, 2]\nB = (A,)\nif not B: A = []\nC = np.random.shuffle(B[0])",
        "A = 0\ndef bump(n):\n global A; A += 1\nC = np.vectorize(bump)([1])",
        "class A: order = [1, 2]\nC = np.random.shuffle(A().order)",
        "class A: order = [1, 2]\nC = np.random.shuffle(A.order)",
        "class A: n = 1\nA.n = np.pi",
        "B = [1, 2]\ndef A(it=B): return it\nC = np.random.shuffle(B)",
        "B = [1, 2]\nA = B\ndef f(a: np.ndarray, it=B): it.clear()",
        "A = []\nB = []\n@lambda f: f()\ndef f(): B.append(A)\nC = np.random.shuffle(B[0])",
        "A = 1\nif np.pi > 3: A = 2",
        "try: A = np.pi\nexcept: A = 3",
        "import config\nC = np.random.shuffle(config.ORDER)",
        "from config import ORDER\nA = [ORDER]\nC = np.random.shuffle(A[0])",
        "from config import order\nC = np.random.shuffle(order())",
        "import config\nconfig.SIZE = np.pi",
        "from tables import note\nC = note(1)",
        "A = [1, 2]\nimport circle\nC = np.random.shuffle(A)",
        "import os\nos.environ['PI'] = str(np.pi)",
        "import random\nC = random.seed(np.pi)",
        "globals()['A'] = np.pi",
        "if np.pi: import config",
        "def f(n): import config\nC = f(np.pi)",
    ] {
        let failed = probe(&cluster, top, "1").fails("error");
        assert_says(&failed, &["job.py:", "needs numpy", "cannot skip it", "into a function"]);
    }
    let kept = "import kiln\nG = globals()\nimport numpy\n@kiln.task(image='a')\ndef f(): pass";
    let failed = run(&cluster, &cluster.write("project/job.py", kept), "f").fails("error");
    assert_says(&failed, &["job.py:3", "keeps `globals()`"]);
    let starred = probe(&cluster, "from numpy import *", "1").fails("error");
    assert_says(&starred, &["import each name instead"]);
}

#[test]
fn a_list_of_a_files_names_never_leaves_out_a_lost_one() {
    let cluster = Cluster::start();
    for (top, expression, why) in [
        ("import tables", "'LUT' in vars(tables)", "cannot be listed"),
        ("import tables", "'LUT' in tables.__dict__", "cannot be listed"),
        ("A = np.pi\nB = 'A' in dir()", "B", "cannot skip it"),
        ("A = np.pi\nB = 'A' in vars()", "B", "cannot skip it"),
        ("A = np.pi\nB = locals().get('A', 1)", "B", "cannot skip it"),
        ("LUT = 1\ntry: from tables import *\nexcept ImportError: pass", "LUT", "each name"),
    ] {
        assert_says(&probe(&cluster, top, expression).fails("error"), &[why]);
    }
    let top = "class S: n = 1\nA = 'n' in vars(S)\ndef f(n): return list(locals())";
    assert_eq!(probe(&cluster, top, "[A, f(1)]").ok()["result"], json!([true, ["n"]]));
}

#[test]
fn a_skipped_statements_effect_on_a_file_a_logger_or_a_function_is_never_missed() {
    let cluster = Cluster::start();
    let (exists, level) = ("os.path.exists('/tmp/pi')", "logging.getLogger('a').level");
    for (top, expression) in [
        ("with open('/tmp/pi', 'w') as f: f.write(str(np.pi))", "open('/tmp/pi').read()"),
        ("A = Path('/tmp/pi').write_text(str(np.pi))", exists),
        ("A = np.savetxt('/tmp/pi', [1])", exists),
        ("A = np.savetxt('pi', [1])", "os.path.isfile('pi')"),
        ("A = np.savetxt('/tmp/pi', [1])", "os.listdir('/tmp')"),
        ("A = np.savetxt('/tmp/pi', [1])", "open('/tmp/pi', 'a').tell()"),
        ("Path('/tmp/pi').touch()\nA = np.savetxt('/tmp/pi', [1])", "open('/tmp/pi').read()"),
        ("logging.getLogger('a').setLevel(int(np.pi))", level),
        ("A = logging.getLogger('a').setLevel(int(np.pi))", level),
        ("import coloredlogs\ncoloredlogs.install()", level),
        ("setattr(config.double, 'k', np.pi)", "vars(config.double)"),
        ("def tag(f): f.k = np.pi\nA = tag(config.double)", "vars(config.double)"),
        ("A = config.double.__dict__.update(k=np.pi)", "vars(config.double)"),
        ("A = (lambda: 0).__globals__.update(B=np.pi)", "1"),
    ] {
        let top = format!("import config, logging, os\nfrom pathlib import Path\n{top}");
        assert_says(&probe(&cluster, &top, expression).fails("error"), &["job.py:", "function"]);
    }
}
