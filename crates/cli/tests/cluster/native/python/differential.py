"""Makes a pipeline from a seed, and runs it in plain Python, in `kiln.testing` and on a cluster.

All three must give the same values and files. Kiln may refuse a pipeline only if it has one of `UNSENT`, and must
then name what is missing. The arguments are the seed and an empty folder, which is below the image's settings.
"""

import importlib
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import kiln

# Each is a line for the top level, and an expression. These run in both kinds of task.
ANYWHERE = [
    ("SEEN = []", "SEEN.append(1) or len(SEEN)"),
    ("class Style: uses = 0", "setattr(Style, 'uses', Style.uses + 1) or Style.uses"),
    ("tally = functools.cache(lambda: [])", "tally().append(1) or len(tally())"),
    ("random.seed({n})", "random.randrange(2**62)"),
    ("import helper", "helper.bump()"),
    ("sys.path.insert(0, os.path.dirname(__file__) + '/console'); import limits", "limits.SIDE"),
    ("try: import nopy\nexcept ImportError: nopy = None", "nopy is None"),
    ("", "os.getenv('NEVER_SET', 'unset')"),
    ("", "os.path.exists(os.path.dirname(__file__) + '/absent.json')"),
    ("", "struct.pack('lP', -{n}, {n}).hex()"),
    ("", "sys.maxsize % {n}"),
    ("", "array.array('l', [{n} << 32]).tobytes().hex()"),
    ("", "mode_after_chmod(0o7{digit}0)"),
]
# These have an item's `source`, `out` and `extra`.
NATIVE = [
    ("", "str(source)"),
    ("", "extra"),
    ("", "source.with_suffix('.absent').exists()"),
    ("", "source.write_text(source.read_text() + '!') and source.read_text()"),
    ("", "placed(out / source).write_bytes(source.read_bytes() * {digit})"),
    ("", "placed(out / source).with_suffix('.sh').touch(0o755)"),
    ("", "threading.Timer(0.01, placed(out / source).with_suffix('.late').write_text, ['late']).start()"),
    ("", "atexit.register(placed(out / source).with_suffix('.last').write_text, 'last') and None"),
    ("", "subprocess.check_output([sys.executable, '-c', 'import helper; print(helper.bump())'], cwd=HERE)"),
]
# What a task is not sent, and the name that a refusal must have.
UNSENT = [
    ("", "os.getenv('QUALITY', 'low')", "QUALITY"),
    ("", "os.path.exists(HERE + '/settings.json')", "settings.json"),
    ("", "importlib.util.find_spec('un' + 'named') is None", "unnamed"),
    ("", "source.with_suffix('.meta').exists()", ".meta"),
]
EXTRAS = ["7", "2.0", "2**70", "True", "None", "'./a/../b'", "b'\\0'", "[1, 1.0, {'k': -0.0}]"]
INPUTS = ["a.txt", "b b.txt", "deep/é.txt", "deep/er/a.txt", "deep/.c.txt"]
BESIDE = {
    "helper.py": "count = 0\ndef bump():\n    global count\n    count += 1\n    return count",
    "limits.py": "SIDE = 1",
    "console/limits.py": "SIDE = 2",
    "unnamed.py": "",
    "settings.json": "",
}
PIPELINE = """\
import array, atexit, functools, importlib.util, os, random, struct, sys, tempfile, threading
from pathlib import Path
import kiln
HERE = os.path.dirname(__file__)
{top}

def mode_after_chmod(mode):
    with tempfile.NamedTemporaryFile() as file:
        os.chmod(file.name, mode)
        return os.stat(file.name).st_mode

def placed(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    return path

def in_parent():
    return repr([{in_parent}])

def in_item(source, out, extra={default}):
    import subprocess
    values = repr([os.listdir(out), {in_item}])
    placed(out / source).with_suffix(".values").write_text(values)

@kiln.task(image="plain", batch={batch})
def item(source: Path, out: kiln.Out, extra={default}) -> None:
    in_item(source, out, extra)

@kiln.task(caps=["spawn", "read", "write"], grants=["native"])
async def build(texts: kiln.Tree) -> tuple[str, kiln.Tree]:
    return in_parent(), kiln.Tree.merge(await item.map(texts.glob("**/*.txt"), {extra}))
"""


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def generate(seed, folder):
    """Gives the item's last argument as source, and the name that a refusal may have. One seed in four has one."""
    draw = random.Random(seed)
    in_parent, in_item = draw.sample(ANYWHERE, 5), draw.sample(ANYWHERE, 4) + draw.sample(NATIVE, 5)
    draw.shuffle(in_item)
    unsent = None
    if seed % 4 == 3:
        top, expression, unsent = UNSENT[seed // 4 % len(UNSENT)]
        (in_item if "source" in expression else draw.choice([in_parent, in_item])).append((top, expression))
    extra = draw.choice(["", *(f"extra={it}" for it in EXTRAS)])
    numbers = {"n": draw.randrange(2, 1000), "digit": draw.randrange(8)}
    source = PIPELINE.format(
        top="\n".join(dict.fromkeys(top for top, _ in in_parent + in_item)).format(**numbers),
        in_parent=", ".join(it for _, it in in_parent).format(**numbers),
        in_item=", ".join(it for _, it in in_item).format(**numbers),
        default=draw.choice(EXTRAS),
        batch=draw.choice([1, 2, 50]),
        extra=extra,
    )
    names = draw.sample(INPUTS, 3)
    write(folder / "project", {"generated.py": source, **BESIDE})
    write(folder / "texts", {it: str(draw.random()) for it in names} | {names[0].replace(".txt", ".meta"): ""})
    if draw.random() < 0.5:
        (folder / "texts/link.txt").symlink_to(names[0])
    return extra, unsent


def files_in(folder):
    files = (it for it in folder.rglob("*") if it.is_file())
    return {str(it.relative_to(folder)): (it.read_bytes(), it.stat().st_mode & 0o100) for it in files}


def in_plain_python(folder, extra):
    """Each call has a process, inputs and an output folder of its own."""

    def call(expression, cwd):
        code = f"import sys; sys.path[0] = {str(folder / 'project')!r}\nfrom generated import *\nprint({expression})"
        return subprocess.check_output([sys.executable, "-Bc", code], cwd=cwd, text=True).strip()

    values, files = call("in_parent()", folder / "project"), {}
    for index, name in enumerate(sorted(str(it.relative_to(folder / "texts")) for it in folder.glob("texts/**/*.txt"))):
        inputs, out = shutil.copytree(folder / "texts", folder / f"in-{index}"), folder / f"out-{index}"
        out.mkdir()
        call(f"in_item(Path({name!r}), Path({str(out)!r}), {extra})", inputs)
        files |= files_in(out)
    return values, files


def main(seed, folder):
    extra, unsent = generate(seed, folder)
    os.environ["QUALITY"] = "high"
    os.chdir(folder / "project")
    expected = in_plain_python(folder, extra)
    sys.path.insert(0, os.getcwd())
    build = importlib.import_module("generated").build
    for name, run in {"tested": kiln.testing.run, "submitted": lambda *it: kiln.connect().submit(*it).result()}.items():
        try:
            values, tree = run(build, folder / "texts")
        except kiln.TaskError as error:
            assert unsent and unsent in str(error), f"seed {seed}, {name}: {error}"
            continue
        tree.download(folder / name)
        got = values, files_in(folder / name)
        assert got == expected, f"seed {seed}, {name}:\n{got}\nand plain Python gave\n{expected}"


if __name__ == "__main__":
    main(int(sys.argv[1]), Path(sys.argv[2]))
