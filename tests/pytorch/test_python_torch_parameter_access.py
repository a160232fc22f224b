"""The waits that order a traversal of the parameters with a placement change, in virtual time."""

import contextlib

import pytest

pytest.importorskip("transformers")

from hulmesh.transformers import _parameter_access, _wrappers


class VirtualClock(contextlib.nullcontext):
    """Replaces the module `time` and a condition variable. `events` has (time, callback) pairs."""

    def __init__(self):
        super().__init__()
        self.now, self.events = 0, []

    def monotonic(self):
        return self.now

    def wait(self, timeout):
        if self.events and self.events[0][0] <= self.now + timeout:
            self.now, callback = self.events.pop(0)
            callback()
        else:
            self.now += timeout

    def sleep(self, duration):
        deadline = self.now + duration
        while self.now < deadline:
            self.wait(deadline - self.now)

    def notify_all(self):
        pass


@pytest.fixture
def clock(monkeypatch):
    clock = VirtualClock()
    monkeypatch.setattr(_parameter_access, "time", clock)
    return clock


def create_access(clock, is_installed=False):
    access = _parameter_access.ParameterAccess(lambda: is_installed)
    access._condition = clock
    return access


def traverse_layers(access):
    for layer in range(3):
        access.order_traversal(layer)


@pytest.mark.parametrize("layer", range(3))
def test_new_traversal_of_one_layer_waits_for_the_decision(clock, layer):
    access = create_access(clock)
    traverse_layers(access)
    access.begin_change()
    clock.events = [(2, access.record_decision)]
    access.order_traversal(layer)
    assert clock.now == 2


def test_continued_traversal_postpones_the_approval(clock):
    access = create_access(clock)
    access.order_traversal(0)
    access.begin_change()
    clock.events = [(0.75, lambda: access.order_traversal(2))]
    access.delay_approval()
    assert clock.now == 1.75


def test_repeated_traversals_of_an_owner_do_not_postpone_a_new_replica(clock):
    access = create_access(clock)
    traverse_layers(access)
    clock.events = [(index / 2, lambda: traverse_layers(access)) for index in range(100)]
    access.delay_approval()
    assert clock.now == 1


def test_traversal_waits_ten_seconds_for_a_switch_that_its_process_has_missed(clock):
    access = create_access(clock, is_installed=True)
    access.begin_change()
    clock.sleep(0.5)
    traverse_layers(access)
    assert clock.now == 10.5


def test_repeated_calls_of_buffers_postpone_the_approval_only_for_an_earlier_access(clock):
    access = create_access(clock)
    experts = _wrappers.LayerExperts(lambda: access.order_traversal(0))
    experts.state_dict()
    access.begin_change()
    clock.events = [(5, access.record_decision)]
    for expected_time in (0.75, 5):
        clock.sleep(0.75)
        list(experts.buffers())
        assert clock.now == expected_time


def test_load_state_dict_waits_for_a_move_if_it_names_an_absent_expert(clock):
    torch = pytest.importorskip("torch")
    access, layer = create_access(clock), torch.nn.Module()
    layer.local_experts = _wrappers.LayerExperts(lambda: access.order_traversal(0))
    layer.register_load_state_dict_pre_hook(lambda module, *_: list(module.parameters()))
    layer.state_dict()
    access.begin_change()
    clock.events = [(5, access.record_decision)]
    clock.sleep(0.75)
    layer.load_state_dict({"local_experts.3.weight": torch.ones(1)}, strict=False)
    assert clock.now == 5
