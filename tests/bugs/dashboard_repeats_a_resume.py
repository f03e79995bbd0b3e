"""One press of Resume is carried out twice if its answer is lost, and so undoes another operator's pause (P55; controller.md, Late requests).

Scene: the dashboard is behind a proxy. The controller carries out a resume, somebody else pauses the job, and the connection then breaks
with no answer. Chromium sends the request again by itself. That copy is refused as overtaken, so the dashboard dates it anew and sends a third.
With `control` the connection does not break.

Cause: web/src/api/client.ts gives no Idempotency-Key to any change but a new job. `ferry` was given one for this very bug (api-repeat-undoes-a-later-request).
"""

import http.client
import http.server
import ssl
import subprocess
import time

from fleet import API_PORT, Fleet, credentials, in_background, main, system
from promise_scenes import CONTROL, must_ferry

PRESS = """
const { chromium } = require("playwright-core");
(async () => {
  const browser = await chromium.launch({ executablePath: "/usr/bin/chromium", args: ["--no-sandbox", "--no-proxy-server"] });
  const page = await browser.newPage();
  await page.goto("http://127.0.0.1:8081/#token=" + process.argv[1]);
  await page.locator("button:enabled", { hasText: "Resume" }).press("Enter", { timeout: 60000 });
  await page.waitForTimeout(500);
  await page.getByText("Waiting for the controller").waitFor({ state: "hidden" });
  await browser.close();
})();
"""


def check():
    fleet = Fleet()
    fleet.start()
    fleet.boot("web", "r0h0")
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], not_before=time.time() + 3600)["id"]
    fleet.post(f"jobs/{job}/pause")
    tls, answers = ssl.create_default_context(cafile=credentials.AUTHORITY), []

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message = "HTTP/1.1", lambda *_: None

        def do_GET(self):
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            link = http.client.HTTPSConnection(
                fleet.controllers["c0"].place.address, API_PORT, context=tls
            )
            link.request(self.command, self.path, body or None, dict(self.headers))
            response = link.getresponse()
            text = response.read()
            link.close()
            if self.command == "POST":
                answers.append(response.status)
            if self.command == "POST" and answers.count(200) == 1 and response.status == 200:
                must_ferry(fleet, f"job pause {job}")
                if not CONTROL:
                    self.close_connection = True
                    return
            self.send_response(response.status)
            for name, value in response.getheaders():
                if name.lower() not in ("content-length", "connection", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

        do_POST = do_GET

    in_background(http.server.ThreadingHTTPServer(("127.0.0.1", 8081), Proxy).serve_forever)
    token = credentials.ADMIN_TOKEN.read_text().strip()
    subprocess.run(["node", "-e", PRESS, token], cwd=system.REPOSITORY / "web", check=True)
    assert 200 in answers, answers
    if (state := fleet.get(f"jobs/{job}")["state"]) != "paused":
        return f"the job is {state} after a confirmed pause: one earlier press of Resume was sent {len(answers)} times, and got {answers}"


if __name__ == "__main__":
    main(check)
