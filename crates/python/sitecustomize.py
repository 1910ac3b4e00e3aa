"""Sets up each Python that a native task starts like the task's own. src/images.rs fills in the SDK's folder."""

import os
import sys


def set_up() -> None:
    from importlib.machinery import PathFinder, SourceFileLoader

    here = os.path.dirname(__file__)
    others = PathFinder.find_spec("sitecustomize", [it for it in sys.path if it != here])
    sdk = "/KILN_SDK" if os.path.isdir("/KILN_SDK") else here
    sys.path.insert(0, sdk)
    # Importing the whole package would take longer than Python's own start.
    watch = sys.modules["kiln._watch"] = type(sys)("kiln._watch")
    SourceFileLoader(watch.__name__, f"{sdk}/kiln/_watch.py").exec_module(watch)
    watch.install_natively()
    if others and others.loader:
        images_own = type(sys)(others.name)
        images_own.__file__ = others.origin
        others.loader.exec_module(images_own)


# A program in the image may embed an older Python.
if sys.version_info >= (3, 11):
    set_up()
