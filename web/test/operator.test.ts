// An operator's token in a browser that talks HTTPS straight to a real controller, and trusts it by
// the fleet's authority. Each step begins where the last one ended.

import { X509Certificate } from "node:crypto";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { CHROMIUM, lab, PATIENCE_MS, ROOT } from "./lab";

vi.setConfig({ testTimeout: 2 * PATIENCE_MS, hookTimeout: 2 * PATIENCE_MS });

let browser: BrowserContext;
let page: Page;
let origin: string;
let folder: string;

const press = (name: string) =>
  page.getByRole("button", { name, exact: true, disabled: false }).press("Enter");

const stateIs = (state: string) => page.locator("h2 .state", { hasText: state }).waitFor();

async function startASlowEvacuation() {
  await page.goto(`${origin}/#/new`);
  await page.getByLabel("Hosts or racks").fill("r0");
  await page.getByLabel("Mbit/s").fill("1");
  await page.getByLabel("Mode").selectOption("hybrid");
  await press("Dry run");
  await press("Start");
  await page.getByRole("row", { name: "pre-copy" }).waitFor();
}

beforeAll(async () => {
  const told = await lab("up", `${ROOT}/web/test/operator.json`);
  origin = told.match(/API: (\S+)/)![1];
  folder = dirname(told.match(/FERRY_CONFIG=(\S+)/)![1]);
  // Chromium keeps its policy CACertificates in this preference.
  const authority = new X509Certificate(readFileSync(`${folder}/ca.pem`)).raw.toString("base64");
  mkdirSync(`${folder}/browser/Default`, { recursive: true });
  writeFileSync(
    `${folder}/browser/Default/Preferences`,
    JSON.stringify({ certificates: { ca_certificates: [authority] } }),
  );
  browser = await chromium.launchPersistentContext(`${folder}/browser`, CHROMIUM);
  browser.setDefaultTimeout(PATIENCE_MS);
  page = await browser.newPage();
});

afterAll(async () => {
  await browser?.close();
  await lab("down");
});

test("only a browser that has the fleet's authority trusts a controller", async () => {
  const stranger = await chromium.launch(CHROMIUM);
  onTestFinished(() => stranger.close());
  await expect((await stranger.newPage()).goto(origin)).rejects.toThrow("CERT_AUTHORITY_INVALID");
  const response = await page.goto(origin);
  expect((await response!.securityDetails())?.protocol).toBe("TLS 1.3");
});

test("an operator starts, pauses, resumes and cancels a job", async () => {
  await page.getByLabel("Token").fill(readFileSync(`${folder}/operator.token`, "utf8"));
  await press("Sign in");
  await page.getByText("Live from c0 · operator").waitFor();
  await startASlowEvacuation();
  await page.getByText(/^started .* by operator$/).waitFor();
  await press("Pause");
  await stateIs("paused");
  await press("Resume");
  await stateIs("running");
  await press("Cancel…");
  await press("Cancel the job");
  await stateIs("cancelled");
});

test("once its source loses power in a pre-copy, each move of a guest says that it is lost", async () => {
  await startASlowEvacuation();
  await page.getByRole("row", { name: "pre-copy" }).getByRole("link").press("Enter");
  await lab("fault", "power_off", "r0h0");
  await page.locator(".story", { hasText: "vm0 is lost" }).first().waitFor();
  await page.goto(`${origin}/#/migrations?state=aborted`);
  await page
    .getByRole("row", { name: "aborted guest lost" })
    .last()
    .getByRole("link")
    .press("Enter");
  await stateIs("aborted");
  await stateIs("guest lost");
  await page.locator(".story", { hasText: "vm0 is lost: r0h0 has no power" }).waitFor();
});
