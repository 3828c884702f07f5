"""What a limited account meets."""

import strake
from server import BIN, ServerTest, run


class RightsTest(ServerTest):
    def test_denied_names_the_file(self):
        words = "user", "add", self.server.folder, "sub", "--role", "limited"
        sub = strake.connect(run(BIN / "strake", *words).strip())
        self.addCleanup(sub.close)
        with self.assertRaisesRegex(strake.Denied, 'may not read the file "parts"'):
            sub.view(lambda view: view.read(self.bolt))
        run(BIN / "strake", "grant", "sub", "read", "parts", "--url", self.server.url)
        self.assertEqual(sub.view(lambda view: view.read(view.lookup("bolt"))), b"bolt")
        with self.assertRaisesRegex(strake.Denied, 'may not change the file "parts"'):
            sub.update(lambda tx: tx.write(self.bolt, b"nut"))
        run(BIN / "strake", "grant", "sub", "write", "parts", "--url", self.server.url)
        sub.update(lambda tx: tx.write(self.bolt, b"nut"))
        self.assertEqual(self.read(self.bolt), b"nut")
