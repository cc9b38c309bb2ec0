"""The verdicts of a workload's checks."""


class Report:
    def __init__(self) -> None:
        self.violation_count = 0

    def add_result(self, is_correct: bool, text: str) -> None:
        self.violation_count += not is_correct
        print("ok       " if is_correct else "VIOLATION", text, flush=True)
