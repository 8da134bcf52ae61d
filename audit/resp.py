"""A blocking RESP2 connection. Errors are returned as {"error": text}, strings as Latin-1."""

import socket


class Connection:
    def __init__(self, port, timeout_seconds, host="127.0.0.1"):
        self._socket = socket.create_connection((host, port), timeout_seconds)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._reader = self._socket.makefile("rb")

    def send_commands(self, commands):
        text = "".join(
            f"*{len(command)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in command)
            for command in commands
        )
        self._socket.sendall(text.encode("latin-1"))

    def read_reply(self):
        line = self._reader.readline().decode("latin-1")
        if not line.endswith("\r\n"):
            raise ConnectionError("the connection closed before a reply")
        kind, text = line[0], line[1:-2]
        if kind == "+":
            return text
        if kind == "-":
            return {"error": text}
        number = int(text)
        if kind == ":":
            return number
        if number < 0:
            return None
        if kind == "*":
            return [self.read_reply() for _ in range(number)]
        data = self._reader.read(number + 2)
        if len(data) < number + 2:
            raise ConnectionError(f"the connection closed after {len(data)} of {number} bytes")
        return data[:-2].decode("latin-1")

    def close(self):
        self._reader.close()
        self._socket.close()
