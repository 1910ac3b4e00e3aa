import kiln
from paint import paint
from PIL import Image
from pipeline import build


def test_good_images_are_cooked_beside_a_bad_one(tmp_path):
    paint(tmp_path / "art", 3)
    (tmp_path / "art/bad.png").write_text("not an image")
    cooked = kiln.testing.run(build, tmp_path / "art")
    assert [it.path for it in cooked.glob("**")] == ["bark/0000.dds", "brick/0001.dds", "cloth/0002.dds"]
    cooked.download(tmp_path / "out")
    original = Image.open(tmp_path / "art/bark/0000.png").convert("RGBA")
    assert Image.open(tmp_path / "out/bark/0000.dds").tobytes() == original.tobytes()
