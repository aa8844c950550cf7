"""The OpenAPI description that a host serves, held against its routes and its real answers."""

import json
import pathlib
import re

import jsonschema
import yaml
from web_case import WebCase

ROUTES = pathlib.Path(__file__).resolve().parents[2] / "src" / "client" / "call.cpp"
METHODS = ("get", "put", "post", "delete")


def closed(schema):
    """The same schema, but with no room for a field that it does not name."""
    if not isinstance(schema, dict):
        return schema
    inner = {key: closed(value) for key, value in schema.items()}
    return inner | {"additionalProperties": False} if "properties" in schema else inner


class OpenApiTest(WebCase):
    def setUp(self):
        super().setUp()
        self.up()
        self.description = yaml.safe_load(self.call("host01", "GET", "/openapi.yaml", None)[2])
        self.operations = {
            item[method]["operationId"]: (method.upper(), path, item[method])
            for path, item in self.description["paths"].items()
            for method in METHODS
            if method in item
        }
        # One of the controller's own hosts, which a seat can be asked of.
        self.host = self.primary_of(self.controllers[0])
        self.succeed("backup")
        (backup,) = json.loads(self.text)["values"]
        self.run_vplc("deploy", self.plant)
        self.bodies = {"restore": backup, "restore-partial": backup, "prepare": "1", "deploy": "1"}
        self.bodies["write-several"] = "BatchTarget\t17\n"
        self.bodies["reset"] = "8 1"
        self.bodies["tokens"] = '{"tokens": {}}'
        self.bodies["subscribe-to-list"] = "*.Produced"
        self.bodies["capture-many"] = "Produced\nMissing"
        self.bodies["capture-conditions"] = "BatchTarget = 17"
        # With no body, it only asks whether the token may deploy.
        self.bodies["record"] = ""
        self.bodies["hold"] = self.controllers[0]
        self.bodies["keep-hold"] = f"17 {self.controllers[0]}"

    def perform(self, name, token="operate", tag="BatchTarget"):
        """Makes the call as it is described, validates the answer, and gives its status."""
        method, path, operation = self.operations[name]
        path = path.format(controller=self.controllers[0], tag=tag, host=self.host)
        path += "?tags=*.Produced" if name == "subscribe" else ""
        body = self.bodies.get(name, "17") if "requestBody" in operation else None
        status, media, self.text = self.call(self.host, method, path, token, body)
        components = closed(self.description["components"])
        response = operation["responses"].get(str(status), components["responses"]["Failure"])
        schema = response["content"][media]["schema"] | {"components": components}
        answer = json.loads(self.text) if media.endswith("json") else self.text
        jsonschema.Draft202012Validator(schema).validate(answer)
        return status

    def succeed(self, name):
        """A busy machine may make any call fail for a while."""
        self.wait_for(lambda: self.perform(name) == 200, f"{name} to succeed")

    def test_every_route_is_described_and_answers_as_described(self):
        routes = re.findall(r'\{"([\w-]+)", "([A-Z]+)", "/', ROUTES.read_text())
        described = {(name, method) for name, (method, _, _) in self.operations.items()}
        self.assertIn(("status", "GET"), routes)
        self.assertEqual(set(routes) - described, set(), "add these to openapi.yaml")

        for name, (method, _, _) in self.operations.items():
            with self.subTest(name):
                self.assertEqual(self.perform(name, token=None), 401)
                if name in ("subscribe-to-list", "capture-many"):
                    self.assertEqual(self.perform(name, token="read"), 200)
                elif method != "GET":
                    self.assertEqual(self.perform(name, token="read"), 403)
                if name == "kill":
                    self.assertEqual(self.perform(name), 409, "this is no demo")
                elif name == "hold":
                    self.wait_for(lambda: self.perform(name) == 409 and "it runs" in self.text,
                                  "its refusal")
                elif name != "shutdown":  # That one comes last.
                    self.succeed(name)

        self.wait_for(lambda: self.perform("read", tag="Missing") == 400, "a wrong tag's refusal")
        # Trouble brings fields of its own.
        self.succeed("force")
        self.succeed("forces")
        self.run_vplc("coupler", self.plant, self.controllers[0], "off")
        for name in ("status", "overview"):
            self.wait_for(lambda: self.perform(name) and "silent_couplers" in self.text, "silence")
        self.succeed("report")
        self.succeed("shutdown")
