"""A client in a process of its own, which a test can kill and pause."""

import contextlib
import multiprocessing
import os
import signal

import hulmesh
from python_support import add_model_id


def serve_requests(pipe, state_dir, ranks, options):
    # In the test runner's process group, a paused client would get SIGHUP when the runner's shell
    # exits and orphans that group.
    os.setpgid(0, 0)
    try:
        client = hulmesh.connect(state_dir, ranks, **options)
    except hulmesh.Error as error:
        pipe.send(error)
        return
    pipe.send(None)
    with contextlib.suppress(EOFError):
        while True:
            function, arguments, options = pipe.recv()
            try:
                if isinstance(function, str):
                    pipe.send(getattr(client, function)(*arguments, **options))
                else:
                    pipe.send(function(client, *arguments, **options))
            except hulmesh.Error as error:
                pipe.send(error)


class ClientProcess:
    """Takes the arguments of `connect`. The end of its `with` block kills the process."""

    def __init__(self, cluster, ranks, **options):
        context = multiprocessing.get_context("spawn")
        self._pipe, child_pipe = context.Pipe()
        arguments = (child_pipe, cluster.state_dir, list(ranks), add_model_id(options))
        self._process = context.Process(target=serve_requests, args=arguments)
        self._process.start()
        child_pipe.close()
        self.pid = self._process.pid
        self.wait_for_call()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill()

    def start_call(self, function, *arguments, **options):
        """`function` is the name of a method of the client, or takes the client as an argument."""
        self._pipe.send((function, arguments, options))

    def wait_for_call(self):
        assert self._pipe.poll(120)
        if isinstance(result := self._pipe.recv(), hulmesh.Error):
            raise result
        return result

    def call(self, function, *arguments, **options):
        self.start_call(function, *arguments, **options)
        return self.wait_for_call()

    def kill(self):
        self._process.kill()
        self._process.join()

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED)

    def resume(self):
        assert self._process.is_alive(), f"the paused client has exitcode={self._process.exitcode}"
        os.kill(self.pid, signal.SIGCONT)
