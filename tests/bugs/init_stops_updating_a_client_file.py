"""A controller's folder is deleted, as security.md advises. `ferry init` then takes admin.toml for edited, and never lists a new controller in it.

With `old` the file is as 0.4 wrote it, so the former address may be the operator's own. It must stay, and be named.
With `edited` its list really is the operator's, and must stay.
"""

import re
import shutil
import sys

from fleet import main

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox


def check():
    folder = sandbox.ROOT / "fleet"
    file = folder / "admin.toml"
    ferry("init", folder, "--controller", "c0=127.0.0.1", "--controller", "c1=127.0.0.2")
    wanted = ["127.0.0.1", "127.0.0.3"]
    if "old" in sys.argv:
        file.write_text(re.sub(r"\n#.*", "", file.read_text()))
        wanted = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
    if "edited" in sys.argv:
        file.write_text(file.read_text().replace("127.0.0.1", "localhost"))
        wanted = ["localhost", "127.0.0.2"]
    shutil.rmtree(folder / "controllers" / "c1")
    said = ferry("init", folder, "--controller", "c2=127.0.0.3").stderr
    if ("admin.toml keeps https://127.0.0.2" in said.replace('"', "")) != (sys.argv[1:] == ["old"]):
        return f"init said: {said!r}"
    if (listed := re.findall(r"https://([\w.]+)", file.read_text())) != wanted:
        return f"admin.toml lists {listed}, and not {wanted}"


main(check)
