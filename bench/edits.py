"""A user who edits a large file or folder over and over, and keeps only its newest version."""

import contextlib
import json
import os
import random
import threading

EDITS_PER_UPLOAD = 10


class Editor:
    """`kiln` runs a command, and returns its JSON. With a `file_count`, `path` is a folder."""

    def __init__(self, kiln, path, size_bytes, edit_bytes, file_count=None):
        self.kiln, self.path, self.handle = kiln, path, None
        self.files = [path / f"{n // 50}/{n}" for n in range(file_count)] if file_count else [path]
        self.file_bytes, self.edit_bytes = size_bytes // len(self.files), edit_bytes
        for file in self.files:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(os.urandom(self.file_bytes))

    def upload(self):
        """Edits the file and stores it. Returns how many bytes that sent."""
        for file in random.choices(self.files, k=EDITS_PER_UPLOAD):
            with file.open("r+b") as out:
                out.seek(random.randint(0, self.file_bytes - self.edit_bytes))
                out.write(os.urandom(self.edit_bytes))
        put = self.kiln("put", self.path)
        if self.handle:
            self.kiln("unpin", self.handle)
        self.handle = put["handle"]
        return put["sent_bytes"]


@contextlib.contextmanager
def editing(cluster, path):
    """Replaces 2% of 200 MB each second while the block runs. It starts with a few uploads in a row,
    so that packs are worth compacting from the beginning."""
    kiln = lambda *words: json.loads(cluster.kiln(*words, "--json"))
    editor, is_over = Editor(kiln, path, 200_000_000, 400_000), threading.Event()
    for _ in range(10):
        editor.upload()

    def edit():
        while not is_over.wait(1):
            editor.upload()

    thread = threading.Thread(target=edit)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
