from django.contrib.auth.models import Group, User
from django.db import IntegrityError, connection, transaction
from django.test import TestCase


class GroupsTest(TestCase):
    def setUp(self):
        self.user = User.objects.create(username="tester")

    def test_a_relation_is_followed(self):
        self.user.groups.add(Group.objects.create(name="testers"))
        self.assertEqual(User.objects.get(groups__name="testers"), self.user)

    def test_an_orphan_is_found(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            User.groups.through.objects.create(user=self.user, group_id=-1)
            connection.check_constraints()
