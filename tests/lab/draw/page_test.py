import re
from xml.etree import ElementTree

from tests.lab.check.story import Story
from tests.lab.draw import page


def test_a_cut_and_its_pause_are_drawn_when_they_happened(tmp_path):
    story = Story(tmp_path)
    story.scenario["name"] = "<script>"
    story.arrive()
    story.fault("cut", "r0", 102, 107)
    story.resume(paused=103, resumed=108)
    story.log(108.5, "stale_frame", 2, frame_epoch=1)
    story.finish(110, epoch=2)

    html = page.html(story.records)
    timeline = ElementTree.fromstring(re.search("<svg.*?</svg>", html, re.DOTALL)[0])
    tips = {bar.get("class"): bar.findtext("title") for bar in timeline.iter("rect")}
    assert tips["fault"] == "cut r0: at 2.00 s for 5.01 s"
    assert tips["paused"].endswith("paused: at 3.00 s for 5.00 s")
    assert tips["stale"].endswith("frames of epoch 1 rejected (1): at 8.50 s")
    assert not re.search("<script|src=|href=", html)
