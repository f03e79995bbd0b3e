"""The operator has added an address to the list in an admin.toml that 0.4 wrote. The next `ferry init` drops it without a word.

With `control` the file has this release's checksum, and the list stays.
Cause: write_client_files (setup/fleet_folder.cc) takes a list without a checksum for unedited if it has every former URL, whatever else it has.
"""

import re
import sys

from fleet import main

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox

ADDED = '"https://localhost:8443"'


def check():
    folder = sandbox.ROOT / "fleet"
    file = folder / "admin.toml"
    ferry("init", folder, "--controller", "c0=127.0.0.1")
    text = file.read_text().replace("controllers = [", f"controllers = [{ADDED}, ")
    file.write_text(text if "control" in sys.argv else re.sub(r"\n#.*", "", text))
    for controller in "c0=127.0.0.1", "c1=127.0.0.2":
        ferry("init", folder, "--controller", controller)
        if ADDED not in file.read_text():
            return "admin.toml has lost the address that its operator added"


main(check)
