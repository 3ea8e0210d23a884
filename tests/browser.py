"""The system's Chromium, which can resolve only the loopback address."""

import contextlib
import shutil

import pytest

from tests.cluster.support import HANG_TIMEOUT_SECONDS

CHROMIUM_OPTIONS = [
    *("--disable-gpu", "--disable-quic"),
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


@contextlib.contextmanager
def open_page():
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("needs chromium")
    from playwright.sync_api import expect, sync_playwright  # most test processes never need it

    expect.set_options(timeout=1000 * HANG_TIMEOUT_SECONDS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_OPTIONS)
        page, errors = browser.new_page(), []
        page.on("pageerror", errors.append)
        page.on("console", lambda message: "Policy" in message.text and errors.append(message.text))
        yield page
    assert errors == []


def check_page_width(page):
    """Fail if any element extends beyond the window."""
    overflowing = page.evaluate(
        """[...document.body.querySelectorAll("*")]
            .filter(element => element.getBoundingClientRect().right > innerWidth + 1)
            .map(element => element.tagName)"""
    )
    assert not overflowing, overflowing
