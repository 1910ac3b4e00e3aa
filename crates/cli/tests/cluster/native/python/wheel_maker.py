"""Writes a wheel of `studio` 1.0, whose command prints a word, and a page that makes its folder an index."""

import sys
import zipfile
from pathlib import Path

folder, word = Path(sys.argv[1]), sys.argv[2]
name, info = "studio-1.0-py3-none-any.whl", "studio-1.0.dist-info"
files = {
    "studio.py": f"def main(): print({word!r})",
    f"{info}/METADATA": "Metadata-Version: 2.1\nName: studio\nVersion: 1.0\n",
    f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    f"{info}/entry_points.txt": "[console_scripts]\npipeline-export = studio:main\n",
}
files[f"{info}/RECORD"] = "".join(f"{it},,\n" for it in [*files, f"{info}/RECORD"])
folder.mkdir(parents=True, exist_ok=True)
(folder / "index.html").write_text(f'<a href="{name}">{name}</a>')
with zipfile.ZipFile(folder / name, "w") as wheel:
    for path, text in files.items():
        wheel.writestr(path, text)
