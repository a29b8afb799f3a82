"""The payments of the README and of the manual, as printed, on inputs that they must refuse."""

import contextlib
import io
import itertools
import os
import textwrap
import unittest
from pathlib import Path
from typing import Any

import redis

ROOT = Path(__file__).resolve().parents[2]
PORT = int(os.environ["GATEWAY_PORT"])
BAD_NUMBERS = ["1000.0", "1000.5", "01000", "1e3", "0x400", " 1000", "", "-500", str(-(2**63))]
BAD_NUMBERS += [str(2**63 - 1)]


def run(page: str) -> dict[str, Any]:
    """Runs the page's Python examples, and gives the names that it has defined."""
    blocks = (ROOT / page).read_text().split("```python\n")[1:]
    program = "".join(block.split("```")[0] for block in blocks)
    names: dict[str, Any] = {}
    with contextlib.redirect_stdout(io.StringIO()):
        exec(program.replace("port=6380", f'host="127.0.0.1", port={PORT}'), names)  # noqa: S102
    return names


class Readme(unittest.TestCase):
    page, balance, decline = "README.md", "{}", "declined"

    def setUp(self) -> None:
        self.names = run(self.page)
        self.addCleanup(self.names["store"].close)
        self.store = self.enterContext(redis.Redis("127.0.0.1", PORT, decode_responses=True))
        self.payer, self.payee = f"{self.id()}.payer", f"{self.id()}.payee"
        self.balances = [self.balance.format(it) for it in [self.payer, self.payee]]

    def pay(self, payee: str, amount: str) -> Any:
        return self.store.eval(self.names["transfer"], 3, self.id(), self.payer, payee, amount)

    def fund(self, *balances: str) -> None:
        self.store.mset(dict(zip(self.balances, balances, strict=True)))

    def assert_refused(self, amount: str) -> None:
        before = self.store.mget(self.balances)
        with contextlib.suppress(redis.ResponseError):
            self.assertNotEqual(self.pay(self.payee, amount), "paid")
        self.assertEqual(self.store.mget(self.balances), before)

    def test_a_bad_amount_or_balance_moves_no_money(self) -> None:
        for bad in BAD_NUMBERS:
            for payer, payee, amount in [(bad, "0", "25"), ("2000", bad, "25"), ("2000", "0", bad)]:
                with self.subTest(payer=payer, payee=payee, amount=amount):
                    self.fund(payer, payee)
                    self.store.delete(self.id(), f"user/{self.payer}/order/order")
                    self.assert_refused(amount)

    def test_a_payee_of_another_kind_moves_no_money(self) -> None:
        self.store.set(self.balances[0], "100")
        self.store.hset(self.balances[1], "cents", "0")
        self.assert_refused("25")

    def test_an_order_is_paid_once_and_only_on_its_own_terms(self) -> None:
        self.fund("25", "0")
        self.assertEqual([self.pay(self.payee, "25") for _ in range(2)], ["paid"] * 2)
        self.assertEqual(self.pay(self.payee, "24"), "order reused")
        self.assertEqual(self.pay("another", "25"), "order reused")
        self.assertEqual(self.store.mget(self.balances), ["0", "25"])

    def test_a_declined_order_is_not_paid_after_a_top_up(self) -> None:
        self.fund("24", "0")
        self.assertEqual(self.pay(self.payee, "25"), self.decline)
        self.fund("100", "0")
        self.assertEqual(self.pay(self.payee, "25"), self.decline)
        self.assertEqual(self.pay(self.payee, "24"), "order reused")
        self.assertEqual(self.store.mget(self.balances), ["100", "0"])


class Wallet(Readme):
    page, balance, decline = "docs/wallet.md", "user/{}/balance", "too little"

    def pay(self, payee: str, amount: str) -> Any:
        return self.names["pay"](self.payer, payee, "order", amount)

    def test_a_history_of_another_kind_moves_no_money(self) -> None:
        self.fund("100", "0")
        for user in [self.payer, self.payee]:
            self.store.set(f"user/{user}/history", "none")
            self.assert_refused("25")
            self.store.delete(f"user/{user}/history")

    def test_the_outbox_gives_each_payment_once_and_again_after_a_crash(self) -> None:
        self.fund("100", "0")
        for order, amount in [(1, 25), (1, 25), (2, 500), (3, 5)]:
            self.names["pay"](self.payer, self.payee, order, amount, "outbox/new")
        with self.assertRaises(ZeroDivisionError):
            self.names["deliver"]("first", lambda _: 1 / 0)
        sent: list[dict[str, str]] = []
        for worker in ["second", "first", "first"]:
            self.names["deliver"](worker, sent.append)
        self.assertEqual([event["amount"] for event in sent], ["5", "25"])

    def test_a_name_with_a_slash_reaches_no_other_order(self) -> None:
        self.fund("100", "0")
        self.assertEqual(self.names["pay"](self.payer, self.payee, "order/b", 25), "paid")
        other = f"{self.payer}/order"
        self.assertEqual(self.names["pay"](other, self.payee, "b", 25), "too little")


class Ledger(unittest.TestCase):
    def setUp(self) -> None:
        self.names = run("docs/wallet.md")
        self.store = self.names["store"]
        self.addCleanup(self.store.close)
        self.bank, self.payer, self.payee = (f"{self.id()}.{it}" for it in "abc")
        self.top_up("first")

    def top_up(self, order: str) -> None:
        paid = self.names["settle"](self.bank, self.payer, order, 100, overdraft=10**14)
        self.assertEqual(paid, "paid")

    def settle(self, order: str, cents: object, goal: str = "paid") -> Any:
        return self.names["settle"](self.payer, self.payee, order, cents, goal)

    def refund(self, order: str, cents: int, original: str) -> Any:
        return self.names["settle"](self.payee, self.payer, order, cents, refunds=original)

    def assert_balances(self, *expected: int) -> None:
        for user, funds in zip([self.payer, self.payee], expected, strict=True):
            self.assertEqual(self.names["balance"](user), funds)
            self.assertEqual(sum(line[1] for line in self.names["statement"](user, 0)), funds)

    def test_the_benchmark_runs_the_printed_script(self) -> None:
        printed = textwrap.dedent(self.names["ledger"].script).lstrip()
        self.assertEqual(printed, (ROOT / "workloads/ledger.lua").read_text())

    def test_any_three_calls_for_an_order_move_its_money_at_most_once(self) -> None:
        goals, paid, held = ["paid", "held", "released"], 0, 0
        for calls in itertools.product(goals, repeat=3):
            state = "held"
            for goal in calls:
                state = goal if state == "held" else state
                self.assertEqual(self.settle("-".join(calls), 3, goal), state)
            paid, held = paid + 3 * (state == "paid"), held + 3 * (state == "held")
            self.assert_balances(100 - paid - held, paid)

    def test_a_declined_order_stays_declined_and_keeps_its_terms(self) -> None:
        self.assertEqual(self.settle("hold", 60, "held"), "held")
        self.assertEqual([self.settle(it, 41, it) for it in ["paid", "held"]], ["declined"] * 2)
        self.top_up("second")
        self.assertEqual([self.settle(it, 41) for it in ["paid", "held"]], ["declined"] * 2)
        self.assertEqual([self.settle(it, 40) for it in ["paid", "hold"]], ["order reused"] * 2)
        self.assert_balances(140, 0)

    def test_refunds_give_back_only_what_an_order_has_paid(self) -> None:
        _ = [self.settle("small", 10), self.settle("large", 50), self.settle("hold", 5, "held")]
        self.assertEqual([self.refund("first", 6, "small") for _ in range(2)], ["paid"] * 2)
        for cents, original in [(5, "small"), (1, "hold"), (1, "none"), (1, "first")]:
            self.assertEqual(self.refund(f"of {original}", cents, original), "declined")
        self.assertEqual(self.refund("first", 6, "large"), "order reused")
        self.assertEqual(self.refund("rest", 4, "small"), "paid")
        self.assertEqual(self.settle("small", 10), "paid")
        self.assert_balances(45, 50)

    def test_bad_input_moves_no_money(self) -> None:
        for bad in [*BAD_NUMBERS, "0"]:
            self.assertEqual(self.settle("order", bad), "bad order")
        self.assertEqual(self.settle("order", 1, "declined"), "bad order")
        self.assertEqual(self.names["settle"](self.payer, self.payer, "order", 1), "bad order")
        for spoil in [self.store.set, self.store.rpush]:
            spoil(f"user/{self.payee}/account", "1e3 lines")
            self.assertRaises(redis.ResponseError, self.settle, "order", 1)
            self.store.delete(f"user/{self.payee}/account")
        self.assert_balances(100, 0)

    def test_a_long_history_keeps_its_balance(self) -> None:
        for order in range(100):
            self.assertEqual(self.settle(str(order), 1), "paid")
        self.assertEqual(self.settle("last", 1), "declined")
        self.assert_balances(0, 100)


if __name__ == "__main__":
    unittest.main()
