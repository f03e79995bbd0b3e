"""The lab's background threads. An exception in one of them fails the whole run."""

import threading


class BackgroundWork:
    def __init__(self):
        self.stopping = threading.Event()
        self._errors = []
        self._threads = []

    def once(self, action, *arguments):
        def guarded():
            try:
                action(*arguments)
            except Exception as error:
                self._errors.append(error)

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self._threads.append(thread)

    def every(self, period_s, action):
        def repeat():
            while not self.stopping.wait(period_s):
                action()

        self.once(repeat)

    def raise_errors(self):
        for error in self._errors:
            raise error

    def stop(self):
        self.stopping.set()
        for thread in self._threads:
            thread.join()
        self.raise_errors()
