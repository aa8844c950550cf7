"""The web page of a running plant, in Chromium."""

import re

from browser import open_browser
from selenium.webdriver.common.by import By
from web_case import WebCase

ALL_IS_WELL = "^Every controller is running and protected$"


class PageCase(WebCase):
    def setUp(self):
        super().setUp()
        self.browser = open_browser()
        self.addCleanup(self.browser.quit)

    def visit(self, host, fragment=""):
        self.browser.get(f"http://{self.addresses[host]}/#{fragment}")

    def texts(self, selector):
        """In one step, since the page may replace an element at any time."""
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter(each => each.checkVisibility()).map(each => each.textContent)",
            selector,
        )

    def wait_for_text(self, selector, pattern):
        self.wait_for(
            lambda: any(re.search(pattern, text) for text in self.texts(selector)),
            f"{pattern} in {selector}",
        )

    def wait_for_event(self, name: str, text: str) -> None:
        """Like events at one time share a row, which has their names last."""
        shared = rf"\d (controllers|hosts): .*{text}.*{name}"
        self.wait_for_text("#history .event", f"{name}: .*{text}|{shared}")

    def wait_for_value(self, tag: str, value: str, row: str = "tr") -> None:
        self.wait_for_text(f'#tags {row}[data-key="{tag}"] .value', f"^{value}$")

    def click(self, selector):
        self.wait_for(lambda: self.texts(selector), selector)
        self.browser.execute_script("document.querySelector(arguments[0]).click()", selector)

    def submit(self, field, text):
        box = self.browser.find_element(By.ID, field)
        box.clear()
        box.send_keys(text + "\n")

    def assert_no_script_errors(self):
        log = self.browser.get_log("browser")
        self.assertEqual([entry for entry in log if entry["source"] != "network"], [])
