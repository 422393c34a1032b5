"""Opens the pages that `pavane check` and `pavane replay` write in Chromium.

`pavane` and `chromium` must be on the PATH.
"""

import json
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from playwright.sync_api import Browser, Page, sync_playwright

PROTOCOL_PATH = Path(__file__).with_name("protocol.rs")
MARKUP = "</script><img src=x><!--"


def run_pavane(directory: Path, *arguments: str | Path, expected_exit_code: int) -> str:
    environment = {**os.environ, "PAVANE_TRACE_DIRECTORY": str(directory / "traces")}
    result = subprocess.run(
        ["pavane", *arguments], cwd=directory, env=environment, stdout=subprocess.PIPE, text=True
    )
    if result.returncode != expected_exit_code:
        raise AssertionError(f"{arguments} exited with {result.returncode}:\n{result.stdout}")
    return result.stdout


class PageTest(unittest.TestCase):
    browser: Browser
    crate_directory: Path
    trace_path: Path
    viewer_path: Path
    deadlock_path: Path
    coverage_path: Path

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        run_pavane(directory, "new", "browser-test", expected_exit_code=0)
        cls.crate_directory = directory / "browser-test"
        shutil.copy(PROTOCOL_PATH, cls.crate_directory / "src" / "lib.rs")
        arguments = ["check", "--json", "--coverage", "--threads", "1"]
        report = json.loads(run_pavane(cls.crate_directory, *arguments, expected_exit_code=1))
        cls.trace_path = Path(report["scenarios"][0]["trace_path"])
        cls.viewer_path = Path(report["scenarios"][0]["viewer_path"])
        cls.deadlock_path = Path(report["scenarios"][1]["viewer_path"])
        cls.coverage_path = Path(report["coverage_path"])
        executable_path = shutil.which("chromium")
        if executable_path is None:
            raise FileNotFoundError("`chromium` is not on the PATH")
        playwright = cls.enterClassContext(sync_playwright())
        cls.browser = playwright.chromium.launch(executable_path=executable_path)
        cls.addClassCleanup(cls.browser.close)

    def open_page(self, path: Path) -> Page:
        """Open `path`. The test fails if the page raises an error or loads anything else."""
        page = self.browser.new_page(viewport={"width": 1366, "height": 768})
        errors: list[str] = []
        urls: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda message: errors.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        self.addCleanup(self.assertEqual, (errors, urls), ([], [path.as_uri()]))
        self.addCleanup(page.close)
        page.goto(path.as_uri())
        return page

    def test_viewer_shows_the_crash_and_fits_14_nodes(self) -> None:
        page = self.open_page(self.viewer_path)
        self.assertEqual(page.locator(".row.selected.violation").count(), 1)
        page.click(".row.crash")
        self.assertEqual(page.locator(".lanes .marker.crash").count(), 1)
        self.assertEqual(page.inner_text("#details del >> nth=0"), MARKUP)
        self.assertEqual(page.locator(".lane-names .node").count(), 14)
        self.assertTrue(page.eval_on_selector("#diagram", "e => e.scrollWidth <= e.clientWidth"))
        page.check("#hide-idle")
        self.assertEqual(page.locator(".lane-names .node").count(), 8)

    def test_each_step_shows_its_line_and_keeps_markup_as_text(self) -> None:
        page = self.open_page(self.viewer_path)
        self.assertIn(MARKUP, page.title())
        self.assertIn(f"a majority holds {MARKUP}", page.inner_text("#result"))
        page.keyboard.press("Home")
        step_count = len(json.loads(self.trace_path.read_text())["steps"])
        executed_lines: set[str] = set()
        for number in range(1, step_count + 1):
            page.keyboard.press("ArrowRight")
            self.assertEqual(page.inner_text("#position"), f"Step {number} of {step_count}")
            lines = page.locator(".line.executed .line-text").all_inner_texts()
            self.assertEqual(lines == [], page.locator(".row.selected.crash").count() == 1)
            executed_lines.update(line.strip() for line in lines)
            self.assertEqual(page.locator("img").count(), 0)
        self.assertIn("replicas.{ self.note = note; }", executed_lines)
        for panel in ["Node state", "Compare nodes", "In flight"]:
            page.click(f"role=tab[name='{panel}']")
            self.assertEqual(page.locator("img").count(), 0)
        self.assertIn(MARKUP, page.inner_text("#panel"))

    def test_links_follow_a_message_and_causes_exclude_other_replicas(self) -> None:
        page = self.open_page(self.viewer_path)
        page.locator(".row", has_text="store.note").last.click()
        page.check("#show-causes")
        # The initial state, the request and this delivery.
        self.assertEqual(page.locator(".row:not(.dimmed)").count(), 3)
        page.click("text=sent in step 1")
        self.assertTrue(page.url.endswith("#step-1"))
        self.assertEqual(page.locator("#details :text('never delivered')").count(), 6)

    def test_deadlock_opens_at_the_step_that_blocked_its_frame(self) -> None:
        page = self.open_page(self.deadlock_path)
        self.assertIn("await_note", page.inner_text(".row.selected.violation"))
        self.assertTrue(page.is_enabled("#next"))
        self.assertEqual(page.locator(".violation-ring").count(), 1)
        self.assertIn("await_note.replica@", page.inner_text("#details .waiting"))

    def test_step_controls_follow_the_selected_node(self) -> None:
        page = self.open_page(self.viewer_path)
        name = (page.get_attribute(".row.crash", "title") or "").split()[0]
        page.locator(".lane-names").get_by_text(name, exact=True).dispatch_event("click")
        page.keyboard.press("Home")
        titles = []
        while page.is_enabled("#next"):
            page.click("#next")
            titles.append(page.get_attribute(".row.selected", "title") or "")
        self.assertEqual({title.split()[0] for title in titles}, {name})
        self.assertTrue(any("\nnote: " in title for title in titles), titles)

    def test_checkboxes_agree_with_the_diagram_after_going_back(self) -> None:
        page = self.browser.new_page()
        self.addCleanup(page.close)
        page.goto(self.viewer_path.as_uri())
        page.check("#hide-idle")
        page.goto(self.coverage_path.as_uri())
        page.go_back()
        expected_count = 8 if page.is_checked("#hide-idle") else 14
        self.assertEqual(page.locator(".lane-names .node").count(), expected_count)

    def test_source_marks_the_mutation(self) -> None:
        source_path = self.crate_directory / "src" / "lib.rs"
        scenario = json.dumps(json.loads(self.trace_path.read_text())["scenario"])
        (self.crate_directory / "mutations.toml").write_text(
            f'[[mutation]]\nname = "clone"\nscenario = {scenario}\nfile = "src/lib.rs"\n'
            'find = "self.note = note;"\nreplace = "self.note = note.clone();"\n'
        )
        arguments = ["check", "--json", "--mutation", "clone", "--threads", "1"]
        report = json.loads(run_pavane(self.crate_directory, *arguments, expected_exit_code=1))
        page = self.open_page(Path(report["scenarios"][0]["viewer_path"]))
        page.click("text=mutated at")
        self.assertIn("note.clone()", page.inner_text(".line.mutated"))
        self.assertIn(page.inner_text(".line.removed .line-text"), source_path.read_text())

    def test_replay_writes_the_same_viewer(self) -> None:
        copy_path = self.crate_directory / "copy.json"
        shutil.copy(self.trace_path, copy_path)
        run_pavane(self.crate_directory, "replay", copy_path, expected_exit_code=1)
        self.assertEqual(copy_path.with_suffix(".html").read_text(), self.viewer_path.read_text())

    def test_coverage_marks_the_source(self) -> None:
        page = self.open_page(self.coverage_path)
        lines = page.locator(".line-text").all_text_contents()
        self.assertEqual(lines, PROTOCOL_PATH.read_text().splitlines())
        self.assertEqual(page.locator("img").count(), 0)
        self.assertEqual(page.locator(".line.reached", has_text="self.note = note").count(), 1)
        page.locator(".gap", has_text="refuse").locator("button").click()
        self.assertIn("is empty", page.inner_text(".line.unreached.selected"))


if __name__ == "__main__":
    unittest.main()
